comove_library(farm PUBLIC comove::cluster comove::round)
