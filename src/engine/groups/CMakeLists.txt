comove_library(groups PUBLIC comove::correlation comove::search comove::wire)
