comove_test(arena comove::round Boost::headers hwy::hwy)
