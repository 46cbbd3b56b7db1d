comove_test(files comove::files absl::time Boost::json LibArchive::LibArchive PkgConfig::zstd)
set_source_files_properties(symbol_list_test.cpp PROPERTIES
  COMPILE_DEFINITIONS COMOVE_TRACES="${PROJECT_SOURCE_DIR}/tests/traces")
