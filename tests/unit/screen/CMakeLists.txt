comove_test(screen comove::screen)
