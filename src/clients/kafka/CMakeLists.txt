comove_library(kafka PUBLIC comove::base rdkafka PRIVATE comove::files absl::strings)
