add_executable(veteran veteran.cpp)
target_link_libraries(veteran PRIVATE polder::polder)

# The same program as a later release might build it: other bytes, and loops at other sites.
configure_file(veteran.cpp moved.cpp COPYONLY)
add_executable(veteran-moved ${CMAKE_CURRENT_BINARY_DIR}/moved.cpp)
target_link_libraries(veteran-moved PRIVATE polder::polder)

add_executable(settler settler.cpp)
target_link_libraries(settler PRIVATE polder::polder)

add_library(slow_reads SHARED slow_reads.cpp)
set_target_properties(slow_reads PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

add_executable(spin-up spin_up.cpp)
target_link_libraries(spin-up PRIVATE polder::polder)

# Only a static program publishes no more than it reads.
foreach(name blind-gauge gauge)
  add_executable(${name} gauge.cpp)
  target_link_libraries(${name} PRIVATE polder_worker)
endforeach()
target_compile_definitions(gauge PRIVATE SHOWS_A_GAUGE)
