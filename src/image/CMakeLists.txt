# For refusals to name a system call.
find_file(POLDER_SYSTEM_CALLS asm/unistd_64.h REQUIRED)
file(STRINGS ${POLDER_SYSTEM_CALLS} names REGEX "^#define __NR_")
list(TRANSFORM names REPLACE "#define __NR_([a-z0-9_]+) ([0-9]+)" "{\\2, \"\\1\"},\n")
string(JOIN "" names ${names})
file(CONFIGURE OUTPUT system_call_names.inc CONTENT "${names}")

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(polder-image ${sources})
target_include_directories(polder-image PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(polder-image PRIVATE polder_worker polder_os Threads::Threads)
set_target_properties(polder-image PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                              ${PROJECT_BINARY_DIR}/lib/polder)
install(TARGETS polder-image RUNTIME DESTINATION lib/polder)
