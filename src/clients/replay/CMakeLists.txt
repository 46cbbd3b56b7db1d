comove_library(replay
  PUBLIC comove::client comove::correlation comove::groups comove::market comove::system
         Boost::headers)
