add_executable(events_score score.cpp)
target_link_libraries(events_score PRIVATE Boost::json comove::events)
