comove_test(groups comove::groups)
