find_package(date REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(GDAL REQUIRED IMPORTED_TARGET GLOBAL gdal)
pkg_check_modules(NETCDF REQUIRED IMPORTED_TARGET netcdf)
pkg_check_modules(UDUNITS REQUIRED IMPORTED_TARGET udunits)
pkg_check_modules(UTF8PROC REQUIRED IMPORTED_TARGET libutf8proc)
find_library(CSV_LIBRARY csv REQUIRED)
pkg_check_modules(TOML REQUIRED IMPORTED_TARGET tomlplusplus)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(flood_input STATIC ${sources})
target_link_libraries(flood_input PUBLIC flood_core polder::polder PkgConfig::GDAL
                      PRIVATE date::date-tz nlohmann_json::nlohmann_json PkgConfig::TOML
                              PkgConfig::NETCDF PkgConfig::UDUNITS PkgConfig::xxhash
                              PkgConfig::UTF8PROC ${CSV_LIBRARY})
