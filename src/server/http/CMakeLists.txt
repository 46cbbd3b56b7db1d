comove_library(http PUBLIC comove::admission comove::history comove::publisher comove::risk
                    comove::system comove::users
                    PRIVATE absl::time Boost::url)

# The screen parses CSV with d3-dsv. Its copy, which git ignores, starts with the licence notice.
find_file(DSV_MODULE d3-dsv/src/dsv.js PATHS /usr/share/nodejs REQUIRED)
find_file(DSV_NOTICE node-d3-dsv/copyright PATHS /usr/share/doc REQUIRED)
file(READ ${DSV_MODULE} dsv_module)
file(READ ${DSV_NOTICE} dsv_notice)
file(CONFIGURE OUTPUT ${PROJECT_SOURCE_DIR}/web/public/vendor/dsv.js
     CONTENT "/*\n@dsv_notice@*/\n@dsv_module@" @ONLY)

# The trader screen is part of the binary.
file(GLOB_RECURSE pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/public/*)
set(embedded ${CMAKE_CURRENT_BINARY_DIR}/embedded_assets.cpp)
add_custom_command(OUTPUT ${embedded} DEPENDS ${pages} ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake
  COMMAND ${CMAKE_COMMAND} -D folder=${PROJECT_SOURCE_DIR}/web/public -D output=${embedded}
          -P ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake)
target_sources(comove_http PRIVATE ${embedded})
