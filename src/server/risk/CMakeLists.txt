comove_library(risk PUBLIC comove::documents comove::exposure comove::factors comove::users
  PRIVATE absl::strings absl::time Boost::url CURL::libcurl OpenSSL::Crypto)
