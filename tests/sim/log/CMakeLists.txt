comove_test(sim_log comove::log comove::node comove::sim)
