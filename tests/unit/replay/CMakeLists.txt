comove_test(replay comove::files comove::replay)
