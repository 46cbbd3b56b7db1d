comove_test(machines comove::machines)
