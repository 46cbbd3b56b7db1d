comove_test(users comove::users absl::strings Boost::json PkgConfig::cjose)
