comove_library(arena PUBLIC comove::measure comove::groups)
