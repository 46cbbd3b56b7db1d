# Two components: "runtime" is the program, and "development" the C++ feed client.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(doc_dir ${CMAKE_INSTALL_DATADIR}/doc/comove)
install(TARGETS comove COMPONENT runtime)
install(FILES packaging/comove.service DESTINATION lib/systemd/system COMPONENT runtime)
install(FILES packaging/alerts.yml packaging/dashboard.json
  DESTINATION ${CMAKE_INSTALL_DATADIR}/comove COMPONENT runtime)
install(DIRECTORY packaging/helm DESTINATION ${CMAKE_INSTALL_DATADIR}/comove COMPONENT runtime)
install(DIRECTORY docs spec DESTINATION ${doc_dir} COMPONENT runtime)
install(FILES README.md DESTINATION ${doc_dir} COMPONENT runtime)

# Installs comove::NAME with its headers, and likewise each library of ours that it links.
function(comove_install_library name)
  set(target comove_${name})
  get_target_property(installed ${target} EXPORT_NAME)
  if(installed)
    return()
  endif()
  set_target_properties(${target} PROPERTIES EXPORT_NAME ${name})
  target_compile_features(${target} INTERFACE cxx_std_20)
  install(TARGETS ${target} EXPORT comove COMPONENT development
    INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR} ${CMAKE_INSTALL_INCLUDEDIR}/comove)
  get_target_property(folder comove_${name} SOURCE_DIR)
  install(DIRECTORY ${folder} DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/comove
    COMPONENT development FILES_MATCHING PATTERN *.hpp)
  get_target_property(links ${target} LINK_LIBRARIES)
  foreach(link IN LISTS links)
    if(link MATCHES "^comove::(.+)")
      comove_install_library(${CMAKE_MATCH_1})
    endif()
  endforeach()
endfunction()

comove_install_library(client)
install(DIRECTORY ${PROJECT_BINARY_DIR}/generated/ DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/comove
  COMPONENT development FILES_MATCHING PATTERN *.pb.h)
install(DIRECTORY proto examples DESTINATION ${doc_dir} COMPONENT development)

set(config_dir ${CMAKE_INSTALL_LIBDIR}/cmake/comove)
write_basic_package_version_file(comove-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT comove NAMESPACE comove:: FILE comove-targets.cmake DESTINATION ${config_dir}
  COMPONENT development)
install(FILES cmake/comove-config.cmake ${PROJECT_BINARY_DIR}/comove-config-version.cmake
  DESTINATION ${config_dir} COMPONENT development)
