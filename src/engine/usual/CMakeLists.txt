comove_library(usual PUBLIC comove::wire absl::flat_hash_map)
target_compile_options(comove_usual PRIVATE $<$<CONFIG:Release>:-O3> -ffp-contract=off)
