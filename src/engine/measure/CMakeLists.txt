comove_library(measure PUBLIC comove::view)
