add_executable(bench_unwinds speed.cpp)
target_link_libraries(bench_unwinds PRIVATE comove::factors comove::round)
