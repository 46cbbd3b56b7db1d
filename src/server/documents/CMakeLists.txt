comove_library(documents PUBLIC comove::events comove::screen PRIVATE PkgConfig::isal)
