comove_library(machines PUBLIC comove::client comove::farm comove::monitoring)
