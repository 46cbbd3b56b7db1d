comove_library(judge PUBLIC comove::client comove::farm PRIVATE comove::list_engine)
