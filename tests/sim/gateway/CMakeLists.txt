comove_test(sim_gateway comove::sim comove::node comove::gateway comove::client comove::replay comove::risk
            comove::http)
