comove_library(exposure PUBLIC comove::events comove::view)
