find_package(nlohmann_json REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(polder_agent STATIC ${sources})
target_link_libraries(polder_agent PUBLIC polder_protocol polder_os polder_files polder_control
                                          nlohmann_json::nlohmann_json)
target_link_libraries(polder_agent PRIVATE PkgConfig::xxhash)

set(preload ${PROJECT_BINARY_DIR}/src/os/libpolder_preload.so)
add_dependencies(polder_agent polder_preload)
set_source_files_properties(
  file_gate.cpp PROPERTIES COMPILE_DEFINITIONS POLDER_PRELOAD_FILE="${preload}"
                            OBJECT_DEPENDS ${preload})
