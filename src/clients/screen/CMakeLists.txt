comove_library(screen PUBLIC comove::system Boost::json Boost::url PRIVATE PkgConfig::xxhash)
