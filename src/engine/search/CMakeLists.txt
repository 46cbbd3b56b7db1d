comove_library(search PUBLIC comove::graph Boost::headers)
# The kernels' loops have fixed, short lengths, and -O2 does not unroll them.
target_compile_options(comove_search PRIVATE $<$<CONFIG:Release>:-O3>)
