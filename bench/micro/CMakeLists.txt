add_executable(polder-bench-os os_bench.cpp)
target_link_libraries(polder-bench-os PRIVATE polder_os)
