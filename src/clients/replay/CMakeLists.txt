comove_library(replay
  PUBLIC comove::client comove::correlation comove::round comove::market comove::system
         Boost::headers)
