comove_library(gateway PUBLIC comove::cluster comove::events comove::log comove::market)
