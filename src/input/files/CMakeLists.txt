comove_library(files
  PUBLIC comove::base absl::flat_hash_map absl::time
  PRIVATE comove::market absl::strings arrow Boost::json Boost::url LibArchive::LibArchive
          PkgConfig::isal PkgConfig::zstd simdjson::simdjson Threads::Threads)
