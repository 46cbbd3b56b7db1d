find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

comove_add_subdirectories(.)
comove_add_subdirectories(unit)
