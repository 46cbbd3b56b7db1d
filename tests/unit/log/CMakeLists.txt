comove_test(log comove::log comove::sim)
