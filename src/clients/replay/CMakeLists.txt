comove_library(replay
  PUBLIC comove::client comove::measure comove::round comove::market comove::system
         Boost::headers)
