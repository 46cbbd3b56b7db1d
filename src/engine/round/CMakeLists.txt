comove_library(round PUBLIC comove::view comove::groups comove::events)
