comove_library(kafka PUBLIC comove::base PkgConfig::rdkafka PRIVATE comove::files absl::strings)
