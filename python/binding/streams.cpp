#include "streams.hpp"

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <vector>

#include "polder/error.hpp"

namespace polder::python {
namespace {

namespace py = pybind11;

// Unlike isinstance(), this runs none of the program's code.
bool is_a(py::handle object, const py::object& type) {
  return PyObject_TypeCheck(object.ptr(), reinterpret_cast<PyTypeObject*>(type.ptr())) != 0;
}

// No other thread may run while all objects are held: one that is building a tuple would fail.
std::vector<py::object> instances_of(const py::object& type) {
  std::vector<py::object> found;
  for (const py::handle object : py::list(py::module_::import("gc").attr("get_objects")())) {
    if (is_a(object, type)) found.push_back(py::reinterpret_borrow<py::object>(object));
  }
  return found;
}

// Only through the layers of open(). A flush of another, such as gzip's, would change its bytes.
int descriptor_of(py::object file, const py::module_& io) try {
  if (is_a(file, io.attr("TextIOWrapper"))) file = file.attr("buffer");
  if (is_a(file, io.attr("BufferedWriter")) || is_a(file, io.attr("BufferedRandom")))
    file = file.attr("raw");
  return is_a(file, io.attr("FileIO")) ? file.attr("fileno")().cast<int>() : -1;
} catch (const py::error_already_set&) {
  return -1;  // it is closed or detached
}

}  // namespace

std::set<int> flush_files(const std::set<int>& descriptors) {
  std::set<int> files;
  if (Py_IsInitialized() == 0) return files;
  const py::gil_scoped_acquire lock;  // a stencil runs without it
  try {
    const py::module_ io = py::module_::import("_io");
    for (const py::object& object : instances_of(io.attr("_IOBase"))) {
      const int descriptor = descriptor_of(object, io);
      if (!descriptors.contains(descriptor)) continue;
      try {
        object.attr("flush")();
        files.insert(descriptor);
      } catch (const py::error_already_set& error) {
        if (!error.matches(PyExc_ValueError)) throw;  // or another thread has just closed it
      }
    }
  } catch (const py::error_already_set& error) {
    throw UsageError(std::string("a save cannot flush an open file: ") + error.what());
  }
  return files;
}

core::Libraries find_libraries() {
  if (Py_IsInitialized() == 0) return {};
  const py::gil_scoped_acquire lock;
  try {
    const py::module_ io = py::module_::import("_io");
    py::list files;
    for (const py::object& object : instances_of(io.attr("_IOBase"))) {
      const int descriptor = descriptor_of(object, io);
      if (descriptor >= 0) files.append(py::make_tuple(object, descriptor));
    }
    const py::module_ search = py::module_::import("polder.library_files");
    return search.attr("libraries_of")(files).cast<core::Libraries>();
  } catch (const py::error_already_set& error) {
    throw UsageError(std::string("cannot tell who holds the open files: ") + error.what());
  }
}

}  // namespace polder::python
