comove_test(sim_archive comove::sim comove::node comove::gateway comove::client)
