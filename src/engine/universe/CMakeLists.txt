comove_library(universe PUBLIC comove::wire)
