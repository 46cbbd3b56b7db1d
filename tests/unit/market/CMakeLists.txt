comove_test(market comove::log comove::market hwy::hwy)
