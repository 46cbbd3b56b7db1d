comove_test(cluster comove::cluster OpenSSL::Crypto)
