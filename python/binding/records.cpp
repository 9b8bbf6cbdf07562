#include "records.hpp"

#include <utility>

#include "dtypes.hpp"

namespace polder::python {
namespace {

namespace py = pybind11;

// The start of NumPy's PyVoidScalarObject.
struct Record {
  PyVarObject head;
  char* bytes;
  PyObject* dtype;
  int flags;
  PyObject* base;
};

void detach_within(py::handle container, const Holds& holds) {
  static const py::handle referents =
      py::object(py::module_::import("gc").attr("get_referents")).release();
  for (const py::handle inner : referents(container)) detach_records(inner, holds);
}

}  // namespace

void detach_records(py::handle object, const Holds& holds) {
  static const py::handle type = py::object(py::module_::import("numpy").attr("void")).release();
  if (PyObject_TypeCheck(object.ptr(), reinterpret_cast<PyTypeObject*>(type.ptr())) != 0) {
    Record& record = *reinterpret_cast<Record*>(object.ptr());
    if (record.base == nullptr || !holds(record.bytes)) return;
    py::bytearray copy(record.bytes, size_of(py::reinterpret_borrow<py::dtype>(record.dtype)));
    record.bytes = PyByteArray_AsString(copy.ptr());
    Py_DECREF(std::exchange(record.base, copy.release().ptr()));
  } else if (PyObject_IS_GC(object.ptr()) != 0 && PyObject_GC_IsTracked(object.ptr()) == 0) {
    detach_within(object, holds);
  }
}

void detach_all_records(const Holds& holds) {
  for (const py::handle object : py::module_::import("gc").attr("get_objects")())
    detach_within(object, holds);
}

}  // namespace polder::python
