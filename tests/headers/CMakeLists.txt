# Two classes of one name in different headers would link without a word, and share their inline
# functions. Compiling all headers as one file turns that into an error.
file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/*.hpp
     ${PROJECT_SOURCE_DIR}/src/*.hpp)
list(TRANSFORM headers REPLACE ".+" "#include \"\\0\"\n")
list(JOIN headers "" includes)
file(CONFIGURE OUTPUT all_headers.cpp CONTENT "${includes}" @ONLY)

add_library(all_headers OBJECT ${CMAKE_CURRENT_BINARY_DIR}/all_headers.cpp)
target_link_libraries(all_headers PRIVATE polder_cli polder_fortran polder-mpi)
target_compile_definitions(all_headers PRIVATE ${POLDER_ASIO_COROUTINES})
