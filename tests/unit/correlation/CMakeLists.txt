comove_test(correlation comove::measure comove::round Boost::headers)
