comove_library(events PUBLIC comove::figures comove::wire PRIVATE PkgConfig::xxhash)
