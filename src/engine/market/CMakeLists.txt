comove_library(market PUBLIC comove::wire comove::universe absl::btree absl::flat_hash_map
               PRIVATE hwy::hwy absl::strings PkgConfig::xxhash PkgConfig::zstd)
