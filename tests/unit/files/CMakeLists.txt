comove_test(files comove::files absl::time LibArchive::LibArchive PkgConfig::zstd)
