foreach(name IN ITEMS live runs)
  add_executable(search_${name} ${name}.cpp)
  target_link_libraries(search_${name} PRIVATE Boost::json CLI11::CLI11 comove::files comove::search)
endforeach()
