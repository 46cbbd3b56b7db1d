comove_library(catalog PUBLIC comove::wire)
