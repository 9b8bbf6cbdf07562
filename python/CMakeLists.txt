# Debian's modules, NumPy among them, belong to this interpreter.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python to build the package for")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

# The package is put together in BUILD/python/polder, so PYTHONPATH=BUILD/python finds it.
set(package ${CMAKE_CURRENT_BINARY_DIR}/polder)
file(GLOB sources CONFIGURE_DEPENDS binding/*.cpp)
pybind11_add_module(polder_python NO_EXTRAS ${sources})
target_link_libraries(polder_python PRIVATE polder::zarr PkgConfig::xxhash)
set_target_properties(polder_python PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${package})

file(GLOB modules CONFIGURE_DEPENDS polder/*.py polder/*.pyi polder/py.typed)
foreach(module IN LISTS modules)
  cmake_path(GET module FILENAME name)
  configure_file(${module} ${package}/${name} COPYONLY)
endforeach()
