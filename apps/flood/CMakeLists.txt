find_package(benchmark REQUIRED)
find_package(CLI11 REQUIRED)

# Each folder uses only those before it.
foreach(folder IN ITEMS core input output gis cluster)
  add_subdirectory(${folder})
endforeach()

add_library(flood_options STATIC options.cpp)
target_link_libraries(flood_options PUBLIC flood_gis PRIVATE polder::polder CLI11::CLI11)

add_executable(polder-flood main.cpp)
target_link_libraries(polder-flood PRIVATE flood_cluster flood_options)

add_executable(polder-flood-serial serial_main.cpp)
target_link_libraries(polder-flood-serial PRIVATE flood_options)
install(TARGETS polder-flood polder-flood-serial)

add_subdirectory(ensemble)

add_executable(polder-flood-kernel-benchmark kernel_benchmark.cpp)
target_link_libraries(polder-flood-kernel-benchmark PRIVATE flood_core benchmark::benchmark)
