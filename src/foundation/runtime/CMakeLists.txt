comove_library(runtime PUBLIC comove::wire)
