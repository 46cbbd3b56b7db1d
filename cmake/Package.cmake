# The Debian packages comove and libcomove-dev, which scripts/package builds.
set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE xz)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_PACKAGE_CONTACT "The comove authors <comove@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "finds the instruments that move together, every second")
set(CPACK_STRIP_FILES ON)

set(CPACK_DEBIAN_RUNTIME_PACKAGE_NAME comove)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SECTION net)
set(CPACK_DEBIAN_RUNTIME_DESCRIPTION "The comove program, its systemd unit, alert rules and dashboard.")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_RUNTIME_PACKAGE_DEPENDS "adduser, ca-certificates, tzdata")
set(CPACK_DEBIAN_RUNTIME_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/packaging/debian/postinst ${PROJECT_SOURCE_DIR}/packaging/debian/prerm)

set(boost libboost${Boost_VERSION_MAJOR}.${Boost_VERSION_MINOR})
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libcomove-dev)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The C++ feed client, with CMake config files.")
string(JOIN ", " CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS libabsl-dev ${boost}-dev libfmt-dev
  libhwy-dev libprotobuf-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev libzstd-dev
  pkgconf)

# What Debian asks of every package: a copyright file and a changelog in its own format.
string(TIMESTAMP build_date "%a, %d %b %Y %H:%M:%S +0000" UTC)
configure_file(packaging/debian/changelog debian/changelog @ONLY)
execute_process(COMMAND gzip -9 --no-name --force ${PROJECT_BINARY_DIR}/debian/changelog
  COMMAND_ERROR_IS_FATAL ANY)
set(debian_docs packaging/debian/copyright ${PROJECT_BINARY_DIR}/debian/changelog.gz)
install(FILES ${debian_docs} CHANGELOG.md DESTINATION ${doc_dir} COMPONENT runtime)
install(FILES ${debian_docs} DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/libcomove-dev
  COMPONENT development)

# The notices of the libraries whose code is inside the program, as Debian ships them. The container
# image takes only these.
function(comove_install_notice library file)
  foreach(component runtime notices)
    install(FILES ${file} DESTINATION ${doc_dir}/notices RENAME ${library} COMPONENT ${component})
  endforeach()
endfunction()
comove_install_notice(libraft ${raft_root}/share/doc/libraft-dev/copyright)
comove_install_notice(librdkafka ${rdkafka_root}/copyright)
comove_install_notice(arrow ${arrow_root}/copyright)
comove_install_notice(d3-dsv ${DSV_NOTICE})
foreach(library libabsl ${boost} libcli11 libeigen3 libfmt libhwy libprotobuf libspdlog libthrift
    libtomlplusplus libxxhash)
  comove_install_notice(${library} /usr/share/doc/${library}-dev/copyright)
endforeach()

set(CPACK_COMPONENTS_ALL runtime development)
include(CPack)
