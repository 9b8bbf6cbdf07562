file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_protocol STATIC ${sources})
target_link_libraries(polder_protocol PUBLIC polder_model)
