add_executable(send_returns send_returns.cpp)
target_link_libraries(send_returns PRIVATE CLI11::CLI11 comove::client comove::farm comove::system)
