add_executable(polder-bench-os os_bench.cpp)
target_link_libraries(polder-bench-os PRIVATE polder_os)

add_executable(bench-views view_bench.cpp)
target_link_libraries(bench-views PRIVATE bench_common polder::polder)
target_compile_options(bench-views PRIVATE -O2) # as users are told to build
