comove_library(monitoring PUBLIC comove::system PkgConfig::prometheus PRIVATE Boost::json
  PkgConfig::systemd)
