comove_library(crowd PUBLIC comove::screen)
