comove_library(screen PUBLIC comove::wire Boost::json)
