foreach(name IN ITEMS conjugate_gradients drifters heat heat3d mesh pagerank particles river)
  add_executable(example-${name} ${name}.cpp)
  target_link_libraries(example-${name} PRIVATE polder::polder fmt::fmt)
endforeach()
target_link_libraries(example-heat PRIVATE polder::zarr)

add_executable(example-heat-c heat.c)
target_link_libraries(example-heat-c PRIVATE polder::c)
