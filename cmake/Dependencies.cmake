find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json url)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(hwy REQUIRED)
find_package(LibArchive REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# scripts/fetch-libraft unpacks the one version that src/server/log is written against.
set(raft_root ${PROJECT_SOURCE_DIR}/.deps/libraft/usr)
add_library(raft STATIC IMPORTED)
set_target_properties(raft PROPERTIES
  IMPORTED_LOCATION ${raft_root}/lib/${CMAKE_LIBRARY_ARCHITECTURE}/libraft.a
  INTERFACE_INCLUDE_DIRECTORIES ${raft_root}/include)
