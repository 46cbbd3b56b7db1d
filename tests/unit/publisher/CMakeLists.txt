comove_test(publisher comove::node comove::publisher comove::sim)
