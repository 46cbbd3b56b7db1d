cmake_minimum_required(VERSION 3.25)
project(feed_example LANGUAGES CXX)

find_package(comove 0.1 REQUIRED)
add_executable(feed_example main.cpp)
target_link_libraries(feed_example PRIVATE comove::client)
