comove_test(admission comove::admission)
