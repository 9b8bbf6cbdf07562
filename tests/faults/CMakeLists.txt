find_package(CLI11 REQUIRED)

foreach(name IN ITEMS mixer misuser stencil_misuser wide_halos sparse_writer shuttle bulky hoarder)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE polder::polder CLI11::CLI11)
endforeach()
