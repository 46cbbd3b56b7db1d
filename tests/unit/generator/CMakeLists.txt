comove_test(generator comove::generator)
