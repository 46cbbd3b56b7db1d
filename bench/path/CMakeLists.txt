add_executable(bench_floor floor.cpp)
target_link_libraries(bench_floor PRIVATE absl::strings CLI11::CLI11 comove::base comove::system)
