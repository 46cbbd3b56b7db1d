add_executable(bench_spells spells.cpp)
target_link_libraries(bench_spells PRIVATE comove::history comove::system)
