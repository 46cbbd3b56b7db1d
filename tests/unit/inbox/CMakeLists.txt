comove_test(inbox comove::risk)
