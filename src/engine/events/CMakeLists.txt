comove_library(events PUBLIC comove::wire PRIVATE PkgConfig::xxhash)
