find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

add_custom_target(test_programs)
comove_header_set(test gmock/gmock.h)
target_link_libraries(headers_test PRIVATE GTest::gmock)

comove_add_subdirectories(.)
comove_add_subdirectories(unit)
