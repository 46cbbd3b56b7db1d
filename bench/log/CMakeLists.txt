add_executable(bench_log main.cpp)
target_link_libraries(bench_log PRIVATE CLI11::CLI11 comove::log comove::node comove::system)
