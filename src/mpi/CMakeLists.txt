# The build folder gets the layout of an installation, so its wrappers work as they are.
set(includes ${PROJECT_BINARY_DIR}/include/polder-mpi)
foreach(header IN ITEMS mpi.h mpi_unsupported.h bsp.h)
  configure_file(include/${header} ${includes}/${header} COPYONLY)
endforeach()
configure_file(include/fbsp.inc ${includes}/fbsp.h COPYONLY)

function(add_wrapper name variable compiler options)
  configure_file(wrapper.in ${PROJECT_BINARY_DIR}/bin/polder-${name} @ONLY)
  install(PROGRAMS ${PROJECT_BINARY_DIR}/bin/polder-${name} DESTINATION bin)
endfunction()
add_wrapper(mpicc CC gcc "")
add_wrapper(bspcc CC gcc "")
add_wrapper(mpicxx CXX g++ "")
# With mpif.h, one subroutine takes buffers of any type.
add_wrapper(mpifort FC gfortran -fallow-argument-mismatch)

find_program(POLDER_GENERATOR_PYTHON python3 REQUIRED)
add_custom_command(
  OUTPUT bindings.cpp mpi.f90 ${includes}/mpif.h
  BYPRODUCTS ${includes}/mpi.mod
  COMMAND ${POLDER_GENERATOR_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/fortran/generate.py
          ${CMAKE_CURRENT_SOURCE_DIR}/include . ${includes}
  COMMAND ${POLDER_FORTRAN} -Wall -Werror -fsyntax-only -I${includes} -J${includes} mpi.f90
  DEPENDS fortran/generate.py fortran/by_hand.cpp include/mpi.h
  VERBATIM)
add_custom_target(polder_mpi_module DEPENDS mpi.f90)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(polder-mpi SHARED ${sources} bindings.cpp)
add_dependencies(polder-mpi polder-image polder_mpi_module)
target_include_directories(polder-mpi PUBLIC include PRIVATE ${PROJECT_SOURCE_DIR}/src)
# Every save holds this library and those that it needs, so it brings its part of libstdc++ along.
# A sanitizer's runtime cannot run in an image.
target_compile_options(polder-mpi PRIVATE -fvisibility=hidden PUBLIC -fno-sanitize=all)
target_link_options(
  polder-mpi
  PRIVATE -static-libstdc++ -static-libgcc LINKER:-z,initfirst,--gc-sections,--no-undefined
          LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  PUBLIC -fno-sanitize=all)
set_target_properties(polder-mpi PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                                            SOVERSION 1)

# The library's own copy of libstdc++ defines that name too.
target_link_options(polder-mpi PRIVATE
                    -Wl,--defsym=_ZNSt13random_device9_M_getvalEv=next_of_random_device)
install(TARGETS polder-mpi LIBRARY DESTINATION lib)
install(DIRECTORY ${includes} DESTINATION include)
