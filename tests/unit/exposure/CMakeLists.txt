comove_test(exposure comove::exposure)
