comove_test(market comove::log comove::market)
