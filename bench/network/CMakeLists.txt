find_package(PkgConfig REQUIRED)
pkg_check_modules(NetfilterQueue REQUIRED IMPORTED_TARGET libnetfilter_queue)

add_executable(bench-delay-line delay_line.cpp)
target_link_libraries(bench-delay-line PRIVATE polder_os CLI11::CLI11 PkgConfig::NetfilterQueue)
