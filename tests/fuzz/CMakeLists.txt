# Makes NAME.cpp the program fuzz_NAME, and a test that tries the same `runs` inputs every time.
# Builds without libFuzzer only list the sources, for the linter.
function(comove_fuzzer name runs)
  if(NOT COMOVE_SANITIZERS MATCHES fuzzer)
    add_library(fuzz_${name} OBJECT EXCLUDE_FROM_ALL ${name}.cpp)
    target_link_libraries(fuzz_${name} PRIVATE comove::fuzz_support ${ARGN})
    return()
  endif()
  add_executable(fuzz_${name} ${name}.cpp)
  target_link_libraries(fuzz_${name} PRIVATE comove::fuzz_support ${ARGN} -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
  # Addresses steer coverage, so the seed repeats a run only if they are fixed too.
  add_test(NAME fuzz.${name}
    COMMAND setarch -R ${PROJECT_SOURCE_DIR}/scripts/fuzz ${name} -seed=1 -runs=${runs})
endfunction()

add_custom_target(fuzzers)
add_subdirectory(support EXCLUDE_FROM_ALL)

comove_fuzzer(clients 300)
comove_fuzzer(cluster_file 10000)
comove_fuzzer(dimacs 20000 comove::graph)
comove_fuzzer(edge_set 20000 comove::graph)
comove_fuzzer(frames 50000)
comove_fuzzer(hosts_file 5000)
comove_fuzzer(http_request 20000 comove::http)
comove_fuzzer(log_files 1000 comove::log)
comove_fuzzer(nodes 300)
comove_fuzzer(quote_batch 20000 comove::market PkgConfig::zstd)
comove_fuzzer(quote_file 3000 comove::files)
comove_fuzzer(quote_text 20000 comove::files)
comove_fuzzer(screen_messages 50000 comove::screen)
comove_fuzzer(table 20000 comove::files)
