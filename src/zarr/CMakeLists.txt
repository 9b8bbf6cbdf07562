find_package(nlohmann_json REQUIRED)
pkg_check_modules(zarr_codecs REQUIRED IMPORTED_TARGET GLOBAL blosc libzstd zlib)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_zarr STATIC ${sources} ../c/zarr.cpp)
add_library(polder::zarr ALIAS polder_zarr)
target_link_libraries(polder_zarr PUBLIC polder_worker
                      PRIVATE nlohmann_json::nlohmann_json PkgConfig::zarr_codecs)
