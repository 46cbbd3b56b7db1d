comove_library(judge PUBLIC comove::client comove::farm PRIVATE spdlog::spdlog)
