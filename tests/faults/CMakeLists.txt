find_package(CLI11 REQUIRED)

foreach(name IN ITEMS mixer misuser stencil_misuser wide_halos sparse_writer shuttle bulky hoarder toiler streamer frame_writer plodder)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE polder::polder CLI11::CLI11)
endforeach()

add_library(held_syncs MODULE held_syncs.cpp)
target_compile_options(held_syncs PRIVATE -fno-sanitize=all)
set_target_properties(held_syncs PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_library(stuck_link MODULE stuck_link.cpp)
target_compile_options(stuck_link PRIVATE -fno-sanitize=all)
set_target_properties(stuck_link PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)

add_executable(c-scribe scribes/scribe.c)
target_link_libraries(c-scribe PRIVATE polder::c)
add_executable(cpp-scribe scribes/scribe.cpp)
target_link_libraries(cpp-scribe PRIVATE polder::polder)
