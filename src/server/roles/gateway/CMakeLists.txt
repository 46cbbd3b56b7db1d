comove_library(gateway PUBLIC comove::cluster comove::log comove::market)
