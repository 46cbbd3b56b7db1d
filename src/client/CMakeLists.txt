comove_library(client PUBLIC comove::cluster comove::market PRIVATE comove::system)
