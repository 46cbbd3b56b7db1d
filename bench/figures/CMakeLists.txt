add_executable(bench_figures figures.cpp)
target_include_directories(bench_figures PRIVATE ..)
target_link_libraries(bench_figures PRIVATE groups_bench comove::farm)
