comove_library(feeding PUBLIC comove::client comove::files PRIVATE comove::system)
