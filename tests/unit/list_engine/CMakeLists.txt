comove_test(list_engine comove::list_engine)
