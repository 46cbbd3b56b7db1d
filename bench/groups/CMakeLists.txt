add_executable(groups_quality quality.cpp)
target_link_libraries(groups_quality PRIVATE CLI11::CLI11 comove::generator comove::groups comove::market)
