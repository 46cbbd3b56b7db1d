comove_library(gateway PUBLIC comove::cluster comove::market)
