add_executable(c-tour tour.c)
target_link_libraries(c-tour PRIVATE polder::c)

add_executable(c-stencil stencil.c)
target_link_libraries(c-stencil PRIVATE polder::c polder::zarr)

polder_add_tests(zarr_tests polder::zarr)
add_executable(framer framer.cpp)
target_link_libraries(framer PRIVATE polder::zarr)
