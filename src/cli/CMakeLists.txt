file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_subdirectory(allocator)
add_executable(comove ${sources})
target_include_directories(comove PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(comove PRIVATE COMOVE_VERSION="${PROJECT_VERSION}")
comove_use_headers(comove program)
target_link_libraries(comove PRIVATE
  absl::strings
  absl::time
  Boost::json
  CLI11::CLI11
  comove::base
  comove::client
  comove::cluster
  comove::crowd
  comove::documents
  comove::factors
  comove::feeding
  comove::files
  comove::gateway
  comove::generator
  comove::graph
  comove::history
  comove::http
  comove::kafka
  comove::log
  comove::machines
  comove::monitoring
  comove::node
  comove::objects
  comove::roles
  comove::replay
  comove::risk
  comove::screen
  comove::search
  comove::supervisor
  comove::users
  comove_allocator
  OpenSSL::Crypto
  tomlplusplus::tomlplusplus
)
