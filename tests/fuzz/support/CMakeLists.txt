comove_library(fuzz_support PUBLIC comove::sim comove::client comove::node comove::publisher
  PRIVATE comove::admission comove::roles comove::users)
