comove_library(correlator
  PUBLIC comove::client comove::cluster comove::correlation comove::runtime
  PRIVATE spdlog::spdlog)
