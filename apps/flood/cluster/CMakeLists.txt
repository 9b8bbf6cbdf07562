# The forecast on Polder's public API.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(flood_cluster STATIC ${sources})
target_link_libraries(flood_cluster PUBLIC flood_core polder_zarr)
