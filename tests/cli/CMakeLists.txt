polder_add_tests(cli_tests polder_cli)

add_executable(dawdler dawdler.cpp)
target_link_libraries(dawdler PRIVATE polder::polder)

add_library(slow_cores MODULE slow_cores.cpp)
target_compile_options(slow_cores PRIVATE -fno-sanitize=all)
set_target_properties(slow_cores PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_executable(chatter chatter.cpp)
target_link_libraries(chatter PRIVATE polder::polder)

add_executable(heir heir.cpp)
target_link_libraries(heir PRIVATE polder::polder)

add_executable(bungler bungler.cpp)
target_link_libraries(bungler PRIVATE polder::polder)
target_compile_options(bungler PRIVATE -g1 -O1)

# As a user would build it, with a library that has no sanitizer.
if(NOT POLDER_SANITIZE)
  add_executable(sanitized_bungler bungler.cpp)
  target_link_libraries(sanitized_bungler PRIVATE polder::polder)
  target_compile_options(sanitized_bungler PRIVATE -g1 -O1 -fsanitize=address)
  target_link_options(sanitized_bungler PRIVATE -fsanitize=address)
endif()
