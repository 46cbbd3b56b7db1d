comove_library(files
  PUBLIC comove::base
  PRIVATE comove::market absl::flat_hash_map absl::strings absl::time Boost::headers LibArchive::LibArchive
          PkgConfig::isal PkgConfig::zstd Threads::Threads)
