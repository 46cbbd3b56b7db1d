comove_library(publisher PUBLIC comove::client comove::documents)
