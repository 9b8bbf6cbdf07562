# Builds mpi-NAME.LIBRARY for each MPI library that is installed.
function(add_mpi_peers library package)
  pkg_check_modules(${library} QUIET IMPORTED_TARGET ${package})
  if(NOT ${library}_FOUND)
    return()
  endif()
  add_library(bench_${library} STATIC checkpoints.cpp world.cpp flood/expected_work.cpp flood/models.cpp flood/wet_chunks.cpp
    stencil/cuts.cpp stencil/exchange.cpp stencil/stencil.cpp)
  target_compile_definitions(bench_${library} PUBLIC OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
  target_link_libraries(bench_${library} PUBLIC bench_common PkgConfig::${library})
  foreach(name IN ITEMS barrier flood heat3d hot operations)
    add_executable(mpi-${name}.${library} ${name}.cpp)
    target_link_libraries(mpi-${name}.${library} PRIVATE bench_${library})
  endforeach()
  add_executable(mpi-kernels.${library} ../kernels/on_mpi.cpp)
  target_link_libraries(mpi-kernels.${library} PRIVATE bench_${library})
endfunction()

add_mpi_peers(mpich mpich)
add_mpi_peers(openmpi ompi-c)

add_library(pmi-client MODULE pmi_client.cpp)
target_link_libraries(pmi-client PRIVATE fmt::fmt)
set_target_properties(pmi-client PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
