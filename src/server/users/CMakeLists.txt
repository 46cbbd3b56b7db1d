comove_library(users PUBLIC comove::cluster)
