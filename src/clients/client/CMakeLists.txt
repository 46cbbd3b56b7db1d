comove_library(client PUBLIC comove::catalog comove::cluster comove::market comove::system)
