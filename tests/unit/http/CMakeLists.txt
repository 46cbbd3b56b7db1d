comove_test(http comove::crowd comove::http comove::node)
