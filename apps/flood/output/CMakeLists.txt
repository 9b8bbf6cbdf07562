find_package(nlohmann_json REQUIRED)
pkg_check_modules(BLOSC REQUIRED IMPORTED_TARGET blosc)
pkg_check_modules(CAIRO REQUIRED IMPORTED_TARGET GLOBAL cairo libpng)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(flood_output STATIC ${sources})
target_link_libraries(flood_output PUBLIC flood_core PkgConfig::CAIRO
                      PRIVATE nlohmann_json::nlohmann_json PkgConfig::BLOSC flood_input)
