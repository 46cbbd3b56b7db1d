comove_library(measure PUBLIC comove::view)
# As view/vectorised.hpp needs them.
set_source_files_properties(pair_sums.cpp PROPERTIES
  COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-ffp-contract=off")
