# The model itself, which knows nothing of the runtime or of files.
pkg_check_modules(HWY REQUIRED IMPORTED_TARGET libhwy)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(flood_core STATIC ${sources})
target_include_directories(flood_core PUBLIC ..)
target_link_libraries(flood_core PUBLIC fmt::fmt PRIVATE PkgConfig::HWY)
# It has no threads, and ThreadSanitizer would slow a forecast beyond a test's patience.
if(POLDER_SANITIZE STREQUAL "thread")
  target_compile_options(flood_core PRIVATE -fno-sanitize=thread)
endif()
