comove_test(system comove::system)
