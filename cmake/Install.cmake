# What `cmake --install` puts under a prefix. The tree can be moved: its parts find each other by
# relative paths, which is also why libraries go to lib/ on every system.

# One shared library for all languages, so that a user's build needs none of our dependencies.
set(parts polder_model polder_channel polder_worker polder_c polder_zarr)
if(POLDER_BUILD_EXTRAS)
  list(APPEND parts polder_fortran)
endif()
list(TRANSFORM parts REPLACE ".+" "$<TARGET_OBJECTS:\\0>" OUTPUT_VARIABLE objects)
add_library(polder_shared SHARED ${objects})
target_link_libraries(polder_shared PRIVATE ${parts})
target_include_directories(polder_shared INTERFACE $<INSTALL_INTERFACE:include>)
target_compile_features(polder_shared INTERFACE cxx_std_20)
target_compile_options(polder_shared INTERFACE -ffp-contract=off)
set_target_properties(
  polder_shared
  PROPERTIES OUTPUT_NAME polder
             EXPORT_NAME polder
             LINKER_LANGUAGE CXX
             # Rises whenever a program that was built with the last release could not use it.
             SOVERSION 4)

install(TARGETS polder_command RUNTIME DESTINATION bin)
install(TARGETS polder_shared EXPORT polder LIBRARY DESTINATION lib)
install(DIRECTORY include/polder DESTINATION include)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(polder-config-version.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT polder NAMESPACE polder:: FILE polder-targets.cmake DESTINATION lib/cmake/polder)
install(FILES cmake/polder-config.cmake ${PROJECT_BINARY_DIR}/polder-config-version.cmake
        DESTINATION lib/cmake/polder)
configure_file(cmake/polder.pc.in polder.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/polder.pc DESTINATION lib/pkgconfig)

# Depending on Debian's etcd-server would start a service that nobody needs, on every machine.
find_program(POLDER_ETCD etcd DOC "The etcd to install with Polder")
if(POLDER_ETCD)
  file(REAL_PATH ${POLDER_ETCD} etcd)
  install(PROGRAMS ${etcd} DESTINATION lib/polder RENAME etcd)
  install(FILES /usr/share/doc/etcd-server/copyright DESTINATION share/doc/polder
          RENAME copyright.etcd OPTIONAL)
endif()

if(POLDER_BUILD_EXTRAS)
  set(package lib/python3/dist-packages/polder)
  install(TARGETS polder_python LIBRARY DESTINATION ${package})
  install(DIRECTORY python/polder/ DESTINATION ${package} PATTERN __pycache__ EXCLUDE)
endif()

install(FILES LICENSE DESTINATION share/doc/polder RENAME copyright)
install(DIRECTORY docs examples DESTINATION share/doc/polder USE_SOURCE_PERMISSIONS
        PATTERN CMakeLists.txt EXCLUDE PATTERN *.tif EXCLUDE PATTERN .gitignore EXCLUDE)
