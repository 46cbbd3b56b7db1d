comove_add_subdirectories(.)
