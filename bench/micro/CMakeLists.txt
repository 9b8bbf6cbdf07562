add_executable(polder-bench-os os_bench.cpp)
target_link_libraries(polder-bench-os PRIVATE polder_os)

add_executable(polder-bench-save save_bench.cpp)
target_link_libraries(polder-bench-save PRIVATE polder_model Threads::Threads)
