comove_test(sim_cluster comove::sim comove::node comove::roles comove::publisher comove::farm
  comove::admission comove::generator comove::machines comove::risk comove::history absl::time Boost::json)
