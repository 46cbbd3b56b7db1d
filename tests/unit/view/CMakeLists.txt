comove_test(view comove::measure)
