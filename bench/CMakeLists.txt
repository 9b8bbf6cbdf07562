find_package(CLI11 REQUIRED)
pkg_check_modules(HWY REQUIRED IMPORTED_TARGET libhwy)

add_library(bench_common STATIC common/heat.cpp common/relax.cpp)
set_source_files_properties(common/relax.cpp PROPERTIES COMPILE_OPTIONS -O3)
target_include_directories(bench_common PUBLIC .)
target_link_libraries(bench_common PUBLIC flood_core CLI11::CLI11 PRIVATE PkgConfig::HWY)

foreach(folder IN ITEMS calls fleet kernels languages micro mpi network programs)
  add_subdirectory(${folder})
endforeach()
