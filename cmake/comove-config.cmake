# Read by find_package(comove). It defines comove::client, the feed client.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(Boost 1.81)
find_dependency(fmt)
find_dependency(OpenSSL)
find_dependency(PkgConfig)
find_dependency(Protobuf)
find_dependency(spdlog)
find_dependency(Threads)
find_dependency(tomlplusplus)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

include(${CMAKE_CURRENT_LIST_DIR}/comove-targets.cmake)
