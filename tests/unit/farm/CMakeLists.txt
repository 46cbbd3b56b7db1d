comove_test(farm comove::farm comove::sim)
