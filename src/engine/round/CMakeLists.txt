comove_library(round PUBLIC comove::correlation comove::groups)
