comove_library(base PUBLIC fmt::fmt spdlog::spdlog PRIVATE Boost::headers)
