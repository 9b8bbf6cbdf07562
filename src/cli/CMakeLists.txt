find_package(CLI11 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

file(READ status/page.html page_html)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status/page.html)
file(CONFIGURE OUTPUT page_html.inc CONTENT "R\"html(@page_html@)html\"" @ONLY)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(polder_cli STATIC ${sources})
target_include_directories(polder_cli PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(polder_cli PUBLIC polder_agent CLI11::CLI11 PRIVATE PkgConfig::httplib OpenSSL::SSL)

add_executable(polder_command main.cpp)
set_target_properties(polder_command PROPERTIES OUTPUT_NAME polder)
target_compile_definitions(polder_command PRIVATE POLDER_VERSION="${PROJECT_VERSION}")
target_link_libraries(polder_command PRIVATE polder_cli)

# Asio 1.22 finds coroutines only under GCC, and the linter is Clang.
set(POLDER_ASIO_COROUTINES ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1 CACHE INTERNAL "")
set_source_files_properties(
  remote/transport/porter.cpp remote/transport/slurm_trunk.cpp remote/transport/tunnel.cpp
  PROPERTIES COMPILE_DEFINITIONS "${POLDER_ASIO_COROUTINES}")
