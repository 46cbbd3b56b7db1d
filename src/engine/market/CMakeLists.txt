comove_library(market PUBLIC comove::wire comove::universe absl::flat_hash_map PRIVATE PkgConfig::zstd)
