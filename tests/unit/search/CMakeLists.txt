comove_test(search comove::search)
