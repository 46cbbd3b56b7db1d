comove_test(supervisor comove::supervisor)
