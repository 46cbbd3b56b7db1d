add_executable(bench_quotes quotes.cpp)
target_link_libraries(bench_quotes PRIVATE CLI11::CLI11 comove::files comove::generator comove::market)
