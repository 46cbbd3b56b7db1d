comove_test(market comove::market)
