comove_library(relay PUBLIC comove::farm)
