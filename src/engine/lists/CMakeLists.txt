comove_library(list_engine PUBLIC comove::round comove::catalog)
