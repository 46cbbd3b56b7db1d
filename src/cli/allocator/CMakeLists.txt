# A program that links this gets its operators new and delete. The sanitizers have their own.
if(COMOVE_SANITIZERS)
  add_library(comove_allocator INTERFACE)
else()
  add_library(comove_allocator OBJECT allocator.cpp)
  # Debian's mimalloc would replace malloc and the other operators, were it found before these two.
  # The compiler would move a plain -lc to the end.
  target_link_libraries(comove_allocator PUBLIC stdc++ -l:libc.so.6 mimalloc)
endif()
