comove_test(correlation comove::correlation Boost::headers)
