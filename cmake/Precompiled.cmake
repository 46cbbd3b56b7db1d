# The headers that nearly every file includes are compiled once for libraries, once for programs and
# once for tests. Only GCC's can be shared between checkouts, so Clang gets none, and thereby also
# shows when a file lacks an include of its own.
set(common_headers algorithm chrono cmath deque filesystem functional list map memory numeric
  optional ranges set span string thread vector absl/container/flat_hash_map.h fmt/ranges.h
  google/protobuf/extension_set.h google/protobuf/generated_message_util.h
  google/protobuf/map_field_lite.h spdlog/spdlog.h base/format_once.hpp)
set(empty_source ${PROJECT_BINARY_DIR}/empty.cpp)
file(CONFIGURE OUTPUT ${empty_source} CONTENT "")

# Compiles the common headers and the further ones given, as the set `name`.
function(comove_header_set name)
  add_library(headers_${name} OBJECT EXCLUDE_FROM_ALL ${empty_source})
  target_link_libraries(headers_${name} PRIVATE fmt::fmt spdlog::spdlog)
  target_include_directories(headers_${name} PRIVATE ${PROJECT_SOURCE_DIR}/src/foundation)
  list(TRANSFORM ARGN REPLACE ".+" "<\\0>")
  list(TRANSFORM common_headers REPLACE ".+" "<\\0>")
  target_precompile_headers(headers_${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

# The engine does without. Its kernels have options and instruction sets of their own, and GCC 12
# can crash when those differ from a precompiled header's.
function(comove_use_headers target name)
  cmake_path(SET engine ${PROJECT_SOURCE_DIR}/src/engine)
  cmake_path(IS_PREFIX engine ${CMAKE_CURRENT_SOURCE_DIR} is_engine)
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND NOT is_engine)
    target_precompile_headers(${target} REUSE_FROM headers_${name})
  else()
    target_compile_options(${target} PRIVATE
      "SHELL:-include ${PROJECT_SOURCE_DIR}/src/foundation/base/format_once.hpp")
  endif()
endfunction()

comove_header_set(library)
comove_header_set(program CLI/CLI.hpp)
