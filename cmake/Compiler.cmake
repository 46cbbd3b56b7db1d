set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# Vector code is chosen at run time, so no -march. Line tables stay in for profiles and crashes.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG -fno-semantic-interposition")
set(CMAKE_CXX_FLAGS_SANITIZE "-O1 -g1 -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS")
# One flag for libraries and programs alike, or they could not share precompiled headers.
add_compile_options(-fPIC)
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these falsely inside libstdc++ (bugs 105329, 105562).
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
else()
  # Clang 19 reports libstdc++ 12's own use of get_temporary_buffer.
  add_compile_options(-Wno-deprecated-declarations)
endif()

set(COMOVE_SANITIZERS "" CACHE STRING "Sanitizers to build with, as -fsanitize takes them")
if(COMOVE_SANITIZERS)
  add_compile_options(-fsanitize=${COMOVE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${COMOVE_SANITIZERS})
endif()
if(COMOVE_SANITIZERS STREQUAL "address,undefined")
  add_link_options(-no-pie) # Relocations would be a quarter of each program.
elseif(COMOVE_SANITIZERS STREQUAL "thread")
  # Asio has fences, which this sanitizer ignores. That can cause a false report, but hide none.
  add_compile_options(-Wno-tsan)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # With these, every checkout and worktree uses what another has compiled.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
    CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_ctime,include_file_mtime
    ${CCACHE})
  set(CMAKE_C_COMPILER_LAUNCHER ${CMAKE_CXX_COMPILER_LAUNCHER})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()
