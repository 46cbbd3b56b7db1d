comove_library(generator PUBLIC comove::base)
