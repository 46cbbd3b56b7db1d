comove_library(node PUBLIC comove::cluster comove::users)
