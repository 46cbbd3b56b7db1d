cmake_minimum_required(VERSION 3.25)
project(earlier_producer LANGUAGES CXX)

find_package(comove 0.7 REQUIRED)
add_executable(producer main.cpp)
target_link_libraries(producer PRIVATE comove::client)
