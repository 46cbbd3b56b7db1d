comove_library(feeding PUBLIC comove::client PRIVATE comove::system)
