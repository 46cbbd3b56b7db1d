comove_library(objects PUBLIC comove::runtime PRIVATE comove::cluster absl::strings Boost::url
  CURL::libcurl OpenSSL::Crypto)
