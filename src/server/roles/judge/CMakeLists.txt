comove_library(judge PUBLIC comove::client comove::farm)
