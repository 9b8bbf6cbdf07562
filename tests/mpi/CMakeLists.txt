# The tests build these with the wrappers. This is for the compiler's warnings, and for clang-tidy.
file(GLOB sources CONFIGURE_DEPENDS programs/*.c programs/*.cpp)
add_library(mpi_test_programs OBJECT ${sources})
target_link_libraries(mpi_test_programs PRIVATE polder-mpi)
target_compile_options(mpi_test_programs PRIVATE -fopenmp)
target_compile_definitions(mpi_test_programs PRIVATE _GNU_SOURCE)
