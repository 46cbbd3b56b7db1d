comove_test(judge comove::judge comove::sim)
