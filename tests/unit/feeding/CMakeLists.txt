comove_test(feeding comove::feeding)
