add_executable(bench-kernels on_polder.cpp)
target_link_libraries(bench-kernels PRIVATE bench_common polder::polder)

pkg_check_modules(KERNELS_MPI QUIET IMPORTED_TARGET ompi-c)
if(KERNELS_MPI_FOUND)
  add_executable(mpi-kernels on_mpi.cpp)
  target_compile_definitions(mpi-kernels PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(mpi-kernels PRIVATE bench_common PkgConfig::KERNELS_MPI)
endif()
