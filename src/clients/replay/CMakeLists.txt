comove_library(replay
  PUBLIC comove::client comove::measure comove::list_engine comove::market comove::system
         Boost::headers
  PRIVATE comove::factors)
