comove_test(correlator comove::correlator comove::node comove::sim)
