comove_test(graph comove::graph)
