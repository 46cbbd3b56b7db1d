comove_library(catalog PUBLIC comove::wire absl::flat_hash_map Boost::headers
               PRIVATE PkgConfig::xxhash PkgConfig::zstd)
