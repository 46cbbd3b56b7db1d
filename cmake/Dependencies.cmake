find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json url)
find_package(CLI11 REQUIRED)
find_package(CURL REQUIRED)
find_package(fmt REQUIRED)
find_package(hwy REQUIRED)
find_package(LibArchive REQUIRED)
find_package(mimalloc REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(simdjson REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(cjose REQUIRED IMPORTED_TARGET cjose)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(rdkafka_needs REQUIRED IMPORTED_TARGET liblz4 libsasl2 zlib)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# scripts/fetch-librdkafka builds it. It is linked statically, so the package needs no other suite.
set(rdkafka_root ${PROJECT_SOURCE_DIR}/.deps/librdkafka)
if(NOT EXISTS ${rdkafka_root}/copyright)
  message(FATAL_ERROR "librdkafka is missing: run scripts/fetch-librdkafka")
endif()
add_library(rdkafka STATIC IMPORTED)
set_target_properties(rdkafka PROPERTIES IMPORTED_LOCATION ${rdkafka_root}/lib/librdkafka.a)
target_include_directories(rdkafka INTERFACE ${rdkafka_root}/include)
target_link_libraries(rdkafka INTERFACE PkgConfig::rdkafka_needs PkgConfig::zstd CURL::libcurl
  OpenSSL::SSL Threads::Threads)

# scripts/fetch-arrow builds it, for Parquet. It is linked statically too.
set(arrow_root ${PROJECT_SOURCE_DIR}/.deps/arrow)
if(NOT EXISTS ${arrow_root}/copyright)
  message(FATAL_ERROR "Arrow is missing: run scripts/fetch-arrow")
endif()
pkg_check_modules(arrow_needs REQUIRED IMPORTED_TARGET libbrotlidec libbrotlienc liblz4 snappy zlib)
find_library(THRIFT libthrift.a REQUIRED)
add_library(arrow INTERFACE IMPORTED)
target_include_directories(arrow INTERFACE ${arrow_root}/include)
target_link_libraries(arrow INTERFACE ${arrow_root}/lib/libparquet.a ${arrow_root}/lib/libarrow.a
  ${THRIFT} PkgConfig::arrow_needs PkgConfig::zstd Threads::Threads)
# Most of it is never called.
target_link_options(arrow INTERFACE LINKER:--gc-sections)

# scripts/fetch-libraft unpacks the one version that src/server/log is written against.
set(raft_root ${PROJECT_SOURCE_DIR}/.deps/libraft/usr)
set(asserts OFF)
if(CMAKE_BUILD_TYPE STREQUAL Sanitize AND EXISTS ${PROJECT_SOURCE_DIR}/.deps/libraft/source)
  set(asserts ON)
endif()
# It catches a misuse of libraft. A release leaves it off and links Debian's build, so turn it on to
# run simulator seeds at full speed after a change to src/server/log/raft (journal/founding.md).
option(COMOVE_RAFT_ASSERTIONS "Build libraft from its source, with its assertions" ${asserts})
if(COMOVE_RAFT_ASSERTIONS)
  # Debian's build has none, so it takes a misuse in silence.
  set(raft_source ${PROJECT_SOURCE_DIR}/.deps/libraft/source)
  set(raft_files byte client compress configuration convert election entry err heap legacy log
    membership message progress raft random recv recv_append_entries recv_append_entries_result
    recv_install_snapshot recv_request_vote recv_request_vote_result recv_timeout_now replication
    restore snapshot state timeout tracing trail)
  list(TRANSFORM raft_files REPLACE ".+" "${raft_source}/src/\\0.c")
  add_library(raft STATIC ${raft_files})
  target_compile_definitions(raft PRIVATE V0_ENABLED _GNU_SOURCE)
  target_compile_options(raft PRIVATE -UNDEBUG -w)
  set_target_properties(raft PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
else()
  add_library(raft STATIC IMPORTED)
  set_target_properties(raft PROPERTIES
    IMPORTED_LOCATION ${raft_root}/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libraft.a)
endif()
target_include_directories(raft SYSTEM INTERFACE ${raft_root}/include)
