comove_library(figures PUBLIC comove::measure)
# As view/vectorised.hpp needs them.
target_compile_options(comove_figures PRIVATE $<$<CONFIG:Release>:-O3> -ffp-contract=off)
