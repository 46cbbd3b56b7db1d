comove_library(supervisor PUBLIC comove::cluster PRIVATE comove::system)
