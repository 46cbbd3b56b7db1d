comove_test(client comove::client)
