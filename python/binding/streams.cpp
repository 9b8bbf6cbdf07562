#include "streams.hpp"

#include <pybind11/pybind11.h>

#include <algorithm>
#include <array>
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

// The standard library's compressed files have a class in common.
bool is_packer(const py::object& file) {
  const py::dict modules = py::module_::import("sys").attr("modules");
  return std::ranges::any_of(
      std::array{"_compression", "compression._common._streams"}, [&](const char* name) {
        return modules.contains(name) && is_a(file, modules[name].attr("BaseStream"));
      });
}

// A text file first hands on what it holds, but without the flush that would change the bytes.
void note_if_packed(const py::object& object, const py::module_& io,
                    core::FlushedFiles& files) try {
  const bool is_text = is_a(object, io.attr("TextIOWrapper"));
  const py::object file = is_text ? object.attr("buffer") : object;
  if (!is_packer(file) || !file.attr("writable")().cast<bool>()) return;
  std::uint64_t& taken = files.packed[file.attr("fileno")().cast<int>()];
  if (is_text) {
    py::setattr(file, "flush", py::type::of(py::none()));  // a call of it does nothing
    const py::object flushed =
        py::reinterpret_steal<py::object>(PyObject_CallMethod(object.ptr(), "flush", nullptr));
    PyErr_Clear();  // the program's own write will find that too
    py::delattr(file, "flush");
  }
  taken = std::max(taken, file.attr("tell")().cast<std::uint64_t>());
} catch (const py::error_already_set&) {
  return;  // it is closed, or writes to memory
}

}  // namespace

core::FlushedFiles flush_files(const std::set<int>& descriptors) {
  core::FlushedFiles files;
  if (Py_IsInitialized() == 0) return files;
  const py::gil_scoped_acquire lock;  // a stencil runs without it
  try {
    const py::module_ io = py::module_::import("_io");
    for (const py::object& object : instances_of(io.attr("_IOBase"))) {
      const int descriptor = descriptor_of(object, io);
      if (descriptor < 0) note_if_packed(object, io, files);
      if (!descriptors.contains(descriptor)) continue;
      try {
        object.attr("flush")();
        files.flushed.insert(descriptor);
      } catch (const py::error_already_set& error) {
        if (!error.matches(PyExc_ValueError)) throw;  // or another thread has just closed it
      }
    }
  } catch (const py::error_already_set& error) {
    throw UsageError(std::string("a save cannot flush an open file: ") + error.what());
  }
  return files;
}

}  // namespace polder::python
