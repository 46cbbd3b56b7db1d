comove_test(sim_runtime comove::sim comove::node)
