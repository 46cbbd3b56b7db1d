comove_library(exposure PUBLIC comove::events comove::view)
# As view/vectorised.hpp needs them.
set_source_files_properties(usual_gains.cpp PROPERTIES
  COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-ffp-contract=off")
