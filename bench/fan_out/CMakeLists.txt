add_executable(bench_fan_out fan_out.cpp)
target_include_directories(bench_fan_out PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(bench_fan_out PRIVATE CLI11::CLI11 comove::crowd comove::http comove::node)
