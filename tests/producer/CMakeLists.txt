add_executable(history_producer main.cpp)
target_link_libraries(history_producer PRIVATE comove::client)
set_target_properties(history_producer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_dependencies(test_programs history_producer)
