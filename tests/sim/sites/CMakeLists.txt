comove_test(sim_sites comove::sim comove::node comove::gateway comove::client comove::replay)
