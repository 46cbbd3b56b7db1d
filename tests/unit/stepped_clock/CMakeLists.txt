comove_test(stepped_clock comove::client)
