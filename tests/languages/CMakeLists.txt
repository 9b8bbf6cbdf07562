add_executable(c-tour tour.c)
target_link_libraries(c-tour PRIVATE polder::c)

polder_add_tests(zarr_tests polder::zarr)
add_executable(framer framer.cpp)
target_link_libraries(framer PRIVATE polder::zarr)
