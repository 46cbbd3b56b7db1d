comove_library(groups PUBLIC comove::search comove::wire)
