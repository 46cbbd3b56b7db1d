add_library(groups_bench STATIC compare.cpp design.cpp market.cpp reference.cpp score.cpp)
target_include_directories(groups_bench PUBLIC . PRIVATE ..)
target_link_libraries(groups_bench PUBLIC CLI11::CLI11 comove::generator comove::measure comove::round comove::market Boost::json)

add_executable(groups_quality quality.cpp)
target_link_libraries(groups_quality PRIVATE groups_bench)

add_executable(groups_check check.cpp)
target_link_libraries(groups_check PRIVATE groups_bench)
