comove_library(generator PUBLIC comove::base PRIVATE Boost::json)
