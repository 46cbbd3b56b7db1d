# Adds each folder of `parent` that has a CMakeLists.txt.
function(comove_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    cmake_path(GET list PARENT_PATH folder)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Adds these folders of src/LAYER in order, and refuses a library that links a later one.
function(comove_layer layer)
  foreach(folder IN LISTS ARGN)
    add_subdirectory(src/${layer}/${folder})
    get_directory_property(targets DIRECTORY src/${layer}/${folder} BUILDSYSTEM_TARGETS)
    list(GET targets 0 library)
    get_target_property(links ${library} LINK_LIBRARIES)
    foreach(link IN LISTS links)
      if(link MATCHES "^comove::" AND NOT TARGET ${link})
        message(FATAL_ERROR "src/${layer}/${folder} links ${link}, which does not come before it")
      endif()
    endforeach()
  endforeach()
endfunction()

# Makes the sources below the current folder the library comove::NAME. Its headers are included
# from the root of its layer, such as src/engine, which only those that link it can see.
function(comove_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "PUBLIC;PRIVATE")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(comove_${name} STATIC ${sources})
  add_library(comove::${name} ALIAS comove_${name})
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  string(REGEX MATCH "^src/[a-z]+|^[a-z]+" root ${folder})
  target_include_directories(comove_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/${root}>)
  target_link_libraries(comove_${name} PUBLIC ${arg_PUBLIC} PRIVATE ${arg_PRIVATE})
  comove_use_headers(comove_${name} library)
endfunction()

# Makes the sources of the current folder the GoogleTest program NAME_test, linked with the rest.
function(comove_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main rapidcheck)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  comove_use_headers(${name}_test test)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_dependencies(test_programs ${name}_test)
  # A program in the idle class can need more than the default 5 s just to list its tests.
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
    DISCOVERY_TIMEOUT 900)
endfunction()
