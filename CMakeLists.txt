cmake_minimum_required(VERSION 3.25)
project(polder VERSION 0.4.0 LANGUAGES C CXX)

option(POLDER_BUILD_EXTRAS "Build the flood model and the Python package" ${PROJECT_IS_TOP_LEVEL})
option(POLDER_BUILD_TESTS "Also build the simulator, examples, benchmarks and tests" ON)
set(POLDER_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# A replay may land on another processor, so no result may depend on fused multiply-add.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off)
if(POLDER_SANITIZE)
  add_compile_options(-fsanitize=${POLDER_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${POLDER_SANITIZE})
  # No sanitizer sees a span overrun within a mapping, as of a table or an arena. These checks do.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  # Line numbers are all that a report needs, and tracking variables slows the build.
  add_compile_options(-g1)
  # ThreadSanitizer ignores Asio's fences, which can only add reports.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
find_package(cereal REQUIRED)

# Each folder uses only those before it.
set(folders src/model src/protocol src/os src/worker src/stencil src/c src/zarr src/files
            src/control src/agent src/cli)
if(POLDER_BUILD_EXTRAS)
  list(APPEND folders src/fortran src/image src/mpi apps/flood python)
endif()
if(POLDER_BUILD_EXTRAS AND POLDER_BUILD_TESTS)
  enable_testing()
  list(APPEND folders sim examples bench tests)
endif()
foreach(folder IN LISTS folders)
  add_subdirectory(${folder})
endforeach()

if(PROJECT_IS_TOP_LEVEL)
  include(cmake/Install.cmake)
  include(cmake/Package.cmake)
endif()
