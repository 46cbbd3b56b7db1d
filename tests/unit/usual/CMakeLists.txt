comove_test(usual comove::usual)
