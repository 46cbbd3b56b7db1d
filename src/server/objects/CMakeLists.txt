comove_library(objects PUBLIC comove::runtime PRIVATE comove::cluster Boost::url CURL::libcurl
  OpenSSL::Crypto)
