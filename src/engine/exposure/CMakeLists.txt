comove_library(exposure PUBLIC comove::events comove::view)
# As view/vectorised.hpp needs them.
target_compile_options(comove_exposure PRIVATE $<$<CONFIG:Release>:-O3> -ffp-contract=off)
