add_executable(before_the_close before_the_close.cpp)
target_link_libraries(before_the_close PRIVATE CLI11::CLI11 comove::generator comove::market
  comove::measure)
target_include_directories(before_the_close PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_compile_options(before_the_close PRIVATE -march=icelake-server -Wno-uninitialized)
