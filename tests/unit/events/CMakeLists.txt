comove_test(events comove::events comove::documents)
