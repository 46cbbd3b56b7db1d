comove_library(view PUBLIC comove::graph comove::wire PRIVATE Boost::headers)
