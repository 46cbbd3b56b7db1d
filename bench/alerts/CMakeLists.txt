add_executable(bench_gains gains.cpp)
target_include_directories(bench_gains PRIVATE ..)
target_link_libraries(bench_gains PRIVATE CLI11::CLI11 comove::exposure)
