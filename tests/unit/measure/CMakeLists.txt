comove_test(measure comove::measure comove::round Boost::headers)
