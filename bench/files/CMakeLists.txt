add_executable(bench_files drain.cpp)
target_link_libraries(bench_files PRIVATE CLI11::CLI11 comove::files comove::generator)
