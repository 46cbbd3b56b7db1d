add_executable(missing_edges missing_edges.cpp)
target_include_directories(missing_edges PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(missing_edges PRIVATE CLI11::CLI11 comove::arena comove::generator comove::market)
