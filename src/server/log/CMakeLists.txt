comove_library(log PUBLIC comove::runtime PRIVATE raft PkgConfig::xxhash PkgConfig::zstd)
