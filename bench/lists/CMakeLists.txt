add_executable(bench_lists views.cpp)
target_include_directories(bench_lists PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bench_lists PRIVATE CLI11::CLI11 comove::files comove::generator
  comove::list_engine comove::market comove_allocator)

add_executable(bench_gateways gateways.cpp)
target_link_libraries(bench_gateways PRIVATE CLI11::CLI11 comove::client)
