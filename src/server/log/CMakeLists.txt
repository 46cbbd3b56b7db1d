comove_library(log PUBLIC comove::runtime absl::flat_hash_map
               PRIVATE raft PkgConfig::xxhash PkgConfig::zstd)
