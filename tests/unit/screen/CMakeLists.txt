comove_test(screen comove::documents)
target_compile_definitions(screen_test PRIVATE COMOVE_TRACES="${PROJECT_SOURCE_DIR}/tests/traces")
