comove_test(gateway comove::gateway)
