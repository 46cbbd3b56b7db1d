comove_library(round PUBLIC comove::arena comove::events)
