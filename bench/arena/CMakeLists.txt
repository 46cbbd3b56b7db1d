add_executable(arena_choice choice.cpp)
target_include_directories(arena_choice PRIVATE ..)
target_link_libraries(arena_choice PRIVATE groups_bench comove::farm comove::files hwy::hwy)

add_executable(arena_crash crash.cpp)
target_include_directories(arena_crash PRIVATE ..)
target_link_libraries(arena_crash PRIVATE groups_bench comove::farm)
