comove_library(sim PUBLIC comove::cluster)
target_include_directories(comove_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
