file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_files STATIC ${sources})
target_link_libraries(polder_files PUBLIC polder_protocol polder_os PRIVATE PkgConfig::xxhash)
