find_package(CLI11 REQUIRED)

add_library(bench_common INTERFACE)
target_include_directories(bench_common INTERFACE .)
target_link_libraries(bench_common INTERFACE flood_core CLI11::CLI11)

foreach(folder IN ITEMS languages micro mpi network programs)
  add_subdirectory(${folder})
endforeach()
