comove_library(http PUBLIC comove::history comove::publisher comove::system)

# The trader screen is part of the binary.
file(GLOB_RECURSE pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/public/*)
set(embedded ${CMAKE_CURRENT_BINARY_DIR}/embedded_assets.cpp)
add_custom_command(OUTPUT ${embedded} DEPENDS ${pages} ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake
  COMMAND ${CMAKE_COMMAND} -D folder=${PROJECT_SOURCE_DIR}/web/public -D output=${embedded}
          -P ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake)
target_sources(comove_http PRIVATE ${embedded})
