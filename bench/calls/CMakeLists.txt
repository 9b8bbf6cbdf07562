# The peers are built in mpi/, for each library.
add_executable(bench-calls on_polder.cpp)
target_link_libraries(bench-calls PRIVATE polder::polder)

add_executable(bench-heat heat.cpp)
target_link_libraries(bench-heat PRIVATE polder::polder)

add_executable(bench-calls-c on_polder.c)
target_link_libraries(bench-calls-c PRIVATE polder::c)
