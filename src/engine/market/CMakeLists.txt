comove_library(market PUBLIC comove::universe comove::usual absl::btree absl::flat_hash_map
               PRIVATE hwy::hwy absl::strings PkgConfig::xxhash PkgConfig::zstd)
