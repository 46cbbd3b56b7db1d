comove_library(wire PUBLIC comove::base protobuf::libprotobuf-lite)

set(proto_root ${PROJECT_SOURCE_DIR}/proto)
set(generated_root ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_root})
file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${proto_root} ${proto_root}/comove/*.proto)
foreach(schema IN LISTS schemas)
  string(REPLACE ".proto" ".pb" stem ${generated_root}/${schema})
  add_custom_command(OUTPUT ${stem}.cc ${stem}.h DEPENDS ${proto_root}/${schema}
    COMMAND protobuf::protoc -I ${proto_root} --cpp_out ${generated_root} ${proto_root}/${schema})
  target_sources(comove_wire PRIVATE ${stem}.cc)
  set_source_files_properties(${stem}.cc PROPERTIES COMPILE_OPTIONS -w)
endforeach()
target_include_directories(comove_wire SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_root}>)
