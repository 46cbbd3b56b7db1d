# A made-up next release, to test upgrades with: this one's objects, and two sources with edits.
# Objects win over the members of a library, so whatever links next_release gets those two.
add_library(next_release OBJECT)
foreach(source foundation/wire/format.cpp server/roles/gateway/state/ledger.cpp)
  cmake_path(GET source FILENAME name)
  add_custom_command(OUTPUT ${name} DEPENDS ${PROJECT_SOURCE_DIR}/src/${source} edit.cmake
    COMMAND ${CMAKE_COMMAND} -D source=${PROJECT_SOURCE_DIR}/src/${source} -D name=${name}
      -P ${CMAKE_CURRENT_SOURCE_DIR}/edit.cmake)
  target_sources(next_release PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${name})
endforeach()
target_link_libraries(next_release PRIVATE comove::gateway)
comove_use_headers(next_release library)

add_executable(comove_next $<TARGET_OBJECTS:comove>)
get_target_property(libraries comove LINK_LIBRARIES)
target_link_libraries(comove_next PRIVATE next_release ${libraries})
