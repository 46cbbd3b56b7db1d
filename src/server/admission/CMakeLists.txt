comove_library(admission PUBLIC comove::catalog PRIVATE comove::list_engine comove::market)
