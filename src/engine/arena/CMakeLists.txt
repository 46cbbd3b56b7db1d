comove_library(arena PUBLIC comove::measure comove::groups)
# As view/vectorised.hpp needs them.
set_source_files_properties(drift.cpp PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-ffp-contract=off")
