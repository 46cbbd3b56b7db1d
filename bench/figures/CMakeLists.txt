add_executable(bench_figures figures.cpp)
target_include_directories(bench_figures PRIVATE ..)
target_link_libraries(bench_figures PRIVATE groups_bench comove::farm)

add_executable(bench_usual usual.cpp)
target_include_directories(bench_usual PRIVATE ..)
target_link_libraries(bench_usual PRIVATE CLI11::CLI11 comove::figures comove::generator comove::market)
