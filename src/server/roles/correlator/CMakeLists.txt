comove_library(correlator
  PUBLIC comove::client comove::cluster comove::farm comove::runtime
  PRIVATE spdlog::spdlog)
