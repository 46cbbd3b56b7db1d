comove_library(users PUBLIC comove::client comove::cluster
  PRIVATE absl::strings absl::time Boost::json Boost::url CURL::libcurl OpenSSL::Crypto PkgConfig::cjose
          PkgConfig::zstd tomlplusplus::tomlplusplus)
