comove_test(correlation comove::round Boost::headers)
