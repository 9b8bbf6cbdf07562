add_library(polder_c STATIC polder.cpp stencil.cpp)
add_library(polder::c ALIAS polder_c)
target_link_libraries(polder_c PUBLIC polder_worker)
