#include "code_files.hpp"

#include <dlfcn.h>
#include <pybind11/pybind11.h>

namespace polder::python {
namespace {

namespace py = pybind11;

// Through the library that the agent preloads, without which a worker could get no copy.
void report(PyObject* path) {
  static void* const tell = ::dlsym(RTLD_DEFAULT, "polder_imports_from");
  const auto name = py::reinterpret_steal<py::object>(PyUnicode_EncodeFSDefault(path));
  if (!name) return PyErr_Clear();
  const std::string_view text = PyBytes_AsString(name.ptr());
  if (tell != nullptr && !text.ends_with(".py") && !text.ends_with(".pyc"))
    reinterpret_cast<void (*)(const char*)>(tell)(PyBytes_AsString(name.ptr()));
}

// Stands in for `io.open_code`.
PyObject* open_code(PyObject* path, void* /*unused*/) {
  report(path);
  const auto io = py::reinterpret_steal<py::object>(PyImport_ImportModule("_io"));
  return io ? PyObject_CallMethod(io.ptr(), "open", "Os", path, "rb") : nullptr;
}

}  // namespace

void report_code_files() {
  if (PyFile_SetOpenCodeHook(open_code, nullptr) < 0) PyErr_Clear();  // an embedder has its own
  for (const py::handle finder :
       py::list(py::module_::import("sys").attr("path_importer_cache").attr("values")())) {
    if (py::hasattr(finder, "archive")) report(py::str(finder.attr("archive")).ptr());
  }
}

}  // namespace polder::python
