comove_library(client PUBLIC comove::cluster comove::market comove::system)
