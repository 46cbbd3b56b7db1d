cmake_minimum_required(VERSION 3.25)
project(comove VERSION 0.9.0 LANGUAGES C CXX)

include(cmake/Compiler.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Precompiled.cmake)
include(cmake/Targets.cmake)

# A library may link only those before it.
comove_layer(foundation base wire catalog runtime cluster system)
comove_layer(engine universe usual market graph view factors measure figures search groups arena
  events round lists exposure)
comove_layer(input files generator)
comove_layer(clients client kafka feeding screen crowd replay)
comove_layer(server users admission log objects farm documents risk
  roles/gateway roles/correlator roles/relay roles/searcher roles/judge roles/publisher
  roles/factory history http node monitoring machines supervisor)
add_subdirectory(src/cli)
include(cmake/Install.cmake)
include(cmake/Package.cmake)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
  comove_add_subdirectories(bench)
  option(COMOVE_EXPERIMENTS "Also build the designs that were not chosen" OFF)
  if(COMOVE_EXPERIMENTS)
    comove_add_subdirectories(experiments)
  endif()
endif()
