set(schema ${CMAKE_CURRENT_SOURCE_DIR}/quorum.proto)
add_custom_command(OUTPUT quorum.pb.cc quorum.pb.h DEPENDS ${schema}
  COMMAND protobuf::protoc -I ${CMAKE_CURRENT_SOURCE_DIR} --cpp_out . ${schema})
set_source_files_properties(quorum.pb.cc PROPERTIES COMPILE_OPTIONS -w)

add_executable(quorum_lines agreement.cpp cutter.cpp fold.cpp keeper.cpp main.cpp notes.cpp
  producer.cpp reader.cpp synced_file.cpp quorum.pb.cc)
target_include_directories(quorum_lines SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(quorum_lines PRIVATE CLI11::CLI11
  comove::generator comove::log comove::market comove::system)
