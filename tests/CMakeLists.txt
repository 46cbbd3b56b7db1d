find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

add_custom_target(test_programs)

comove_add_subdirectories(.)
comove_add_subdirectories(unit)
