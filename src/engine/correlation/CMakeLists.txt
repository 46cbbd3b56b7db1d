comove_library(correlation PUBLIC comove::graph comove::wire PRIVATE Boost::headers)
