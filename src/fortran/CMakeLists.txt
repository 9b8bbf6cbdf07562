# The module has only interfaces, so this needs gfortran's header, but not its library.
find_program(POLDER_FORTRAN gfortran REQUIRED)
execute_process(COMMAND ${POLDER_FORTRAN} -print-file-name=include/ISO_Fortran_binding.h
                OUTPUT_VARIABLE header OUTPUT_STRIP_TRAILING_WHITESPACE)
configure_file(${header} ISO_Fortran_binding.h COPYONLY)

add_library(polder_fortran STATIC allocatable.cpp argument.cpp calls.cpp free_watch.cpp
                                  keeping.cpp program.cpp stencil.cpp)
target_include_directories(polder_fortran SYSTEM PUBLIC ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(polder_fortran PUBLIC polder_c)
