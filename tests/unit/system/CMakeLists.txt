comove_test(system comove::system comove::market)
