find_package(Eigen3 3.4 REQUIRED NO_MODULE)
comove_library(factors PUBLIC comove::view comove::usual PRIVATE Eigen3::Eigen)
# As view/vectorised.hpp needs them. Without EIGEN_NO_CPUID the order of a sum would follow the
# processor's caches, and two machines could fit different tables.
target_compile_options(comove_factors PRIVATE $<$<CONFIG:Release>:-O3> -ffp-contract=off)
target_compile_definitions(comove_factors PRIVATE EIGEN_NO_CPUID EIGEN_MPL2_ONLY)
