comove_test(factors comove::factors comove::list_engine comove::market hwy::hwy)
