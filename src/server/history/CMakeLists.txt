comove_library(history PUBLIC comove::client comove::correlation comove::screen
  PRIVATE comove::files PkgConfig::xxhash)
