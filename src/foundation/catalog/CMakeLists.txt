comove_library(catalog PUBLIC comove::wire absl::flat_hash_map Boost::headers
               PRIVATE absl::flat_hash_set PkgConfig::xxhash PkgConfig::zstd)
