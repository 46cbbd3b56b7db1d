comove_library(events PUBLIC comove::view comove::wire PRIVATE PkgConfig::xxhash)
