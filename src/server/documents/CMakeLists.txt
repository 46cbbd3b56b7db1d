comove_library(documents PUBLIC comove::catalog comove::events comove::screen PRIVATE PkgConfig::isal)
