comove_library(feeding PUBLIC comove::client comove::files Boost::json
  PRIVATE comove::system absl::time)
