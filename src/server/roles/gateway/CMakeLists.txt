comove_library(gateway PUBLIC comove::catalog comove::cluster comove::factors comove::log comove::market
  PRIVATE comove::admission comove::list_engine comove::users)
