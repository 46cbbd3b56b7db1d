comove_test(monitoring comove::monitoring comove::node comove::sim)
