comove_library(files
  PUBLIC comove::base
  PRIVATE absl::flat_hash_map absl::strings absl::time Boost::headers LibArchive::LibArchive
          PkgConfig::isal Threads::Threads)
