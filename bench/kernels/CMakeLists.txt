# The peers are built in mpi/, for each library.
add_executable(bench-kernels on_polder.cpp)
target_link_libraries(bench-kernels PRIVATE bench_program)
