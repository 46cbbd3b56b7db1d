comove_library(gateway
  PUBLIC comove::admission comove::catalog comove::client comove::cluster comove::factors comove::log
    comove::market
  PRIVATE comove::list_engine comove::users)
