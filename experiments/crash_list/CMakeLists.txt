add_executable(crash_list crash_list.cpp)
target_include_directories(crash_list PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_compile_options(crash_list PRIVATE
  -O3 -march=native -mprefer-vector-width=512 -fno-math-errno -Wno-error -Wno-uninitialized)
target_link_libraries(crash_list PRIVATE
  CLI11::CLI11 comove::generator comove::market comove::round comove::farm)
