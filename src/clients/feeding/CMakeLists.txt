comove_library(feeding PUBLIC comove::client comove::files comove::kafka Boost::json
  PRIVATE comove::system absl::time)
