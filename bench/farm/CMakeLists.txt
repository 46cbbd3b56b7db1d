add_executable(farm_apply apply.cpp)
target_include_directories(farm_apply PRIVATE ..)
target_link_libraries(farm_apply PRIVATE CLI11::CLI11 comove::farm comove::measure comove::generator comove::market)
