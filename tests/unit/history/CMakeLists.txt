comove_test(history comove::history)
