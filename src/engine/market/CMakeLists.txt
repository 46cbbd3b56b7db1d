comove_library(market PUBLIC comove::wire PRIVATE PkgConfig::zstd)
