comove_library(cluster PUBLIC comove::runtime PRIVATE OpenSSL::Crypto tomlplusplus::tomlplusplus)
