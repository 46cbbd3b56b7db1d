cmake_minimum_required(VERSION 3.25)
project(comove VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/Compiler.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

# A layer may use only those before it.
foreach(layer IN ITEMS foundation engine input clients server)
  comove_add_subdirectories(src/${layer})
endforeach()
add_subdirectory(src/cli)
include(cmake/Install.cmake)
include(cmake/Package.cmake)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
  comove_add_subdirectories(bench)
  comove_add_subdirectories(experiments)
endif()
