comove_library(crowd PUBLIC comove::screen PRIVATE PkgConfig::xxhash)
