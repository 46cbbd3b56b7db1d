comove_library(history PUBLIC comove::view comove::publisher absl::flat_hash_map
  PRIVATE absl::strings comove::files comove::list_engine comove::log PkgConfig::xxhash)
