comove_test(objects comove::objects comove::log)
