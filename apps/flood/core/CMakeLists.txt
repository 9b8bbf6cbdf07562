# The model itself, which knows nothing of the runtime or of files.
pkg_check_modules(HWY REQUIRED IMPORTED_TARGET libhwy)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(flood_core STATIC ${sources})
target_include_directories(flood_core PUBLIC ..)
target_link_libraries(flood_core PUBLIC fmt::fmt PRIVATE PkgConfig::HWY)
# ThreadSanitizer would slow these loops beyond a test's patience.
if(POLDER_SANITIZE STREQUAL "thread")
  set_source_files_properties(kernel.cpp reference.cpp scheme.cpp PROPERTIES COMPILE_OPTIONS
                                                                             -fno-sanitize=thread)
endif()
