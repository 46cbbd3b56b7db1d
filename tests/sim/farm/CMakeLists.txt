comove_test(sim_farm comove::node comove::relay comove::searcher comove::sim)
