comove_test(gateway comove::gateway comove::system)
