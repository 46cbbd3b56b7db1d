comove_library(searcher PUBLIC comove::farm)
