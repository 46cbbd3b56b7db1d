comove_library(view PUBLIC comove::graph comove::wire absl::flat_hash_map PRIVATE Boost::headers)
# Its loops are of any length, which GCC vectorises only at this level.
set_source_files_properties(fit.cpp PROPERTIES COMPILE_OPTIONS -O3)
# A fused multiply and add would round differently from one processor to the next.
set_source_files_properties(add_capped.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
