find_package(benchmark REQUIRED)
add_executable(bench_messages messages.cpp)
target_link_libraries(bench_messages PRIVATE benchmark::benchmark_main comove::publisher)
