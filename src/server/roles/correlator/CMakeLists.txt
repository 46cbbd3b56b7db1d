comove_library(correlator
  PUBLIC comove::client comove::cluster comove::farm comove::measure comove::runtime
  PRIVATE spdlog::spdlog)
