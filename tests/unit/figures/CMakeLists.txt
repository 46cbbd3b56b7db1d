comove_test(figures comove::round)
