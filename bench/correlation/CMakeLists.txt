add_executable(bench_correlation step.cpp)
target_link_libraries(bench_correlation PRIVATE CLI11::CLI11 comove::generator comove::market comove::measure
  comove::screen)
