comove_library(node PUBLIC comove::cluster PRIVATE OpenSSL::Crypto)
