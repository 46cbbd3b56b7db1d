comove_library(view PUBLIC comove::graph comove::usual absl::flat_hash_map Boost::headers)
# As view/vectorised.hpp needs them.
target_compile_options(comove_view PRIVATE $<$<CONFIG:Release>:-O3> -ffp-contract=off)
