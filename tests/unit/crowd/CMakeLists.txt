comove_test(crowd comove::crowd)
