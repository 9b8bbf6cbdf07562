file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_protocol STATIC ${sources})
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)
target_link_libraries(polder_protocol PUBLIC polder_model PRIVATE PkgConfig::lz4)
