#include "expiry.hpp"

#include <array>
#include <utility>

namespace polder::python {
namespace {

namespace py = pybind11;
using py::detail::array_proxy;
using py::detail::npy_api;

constexpr const char* kName = "polder view used after its superstep";
constexpr const char* kMessage =
    "polder view used after its superstep. Take it again, or keep a copy()";

template <auto kFailure, class... Arguments>
auto refuse(Arguments...) {
  PyErr_SetString(PyExc_ValueError, kMessage);
  return kFailure;
}

py::cpp_function raiser() {
  return [](const py::args&, const py::kwargs&) { throw py::value_error(kMessage); };
}

PyObject* attribute_of_any_object(PyObject* self, PyObject* name) {
  PyObject* value = PyObject_GenericGetAttr(self, name);
  return value != nullptr ? value : refuse<nullptr>();
}

void free_as_array(PyObject* self) {
  Py_SET_TYPE(self, npy_api::get().PyArray_Type_);
  Py_TYPE(self)->tp_dealloc(self);
}

// No subclass of ndarray, since NumPy reads those without asking them. Operators that it lacks
// raise too, and show its name.
PyTypeObject* make_expired_type() {
  constexpr PyObject* kNothing = nullptr;
  const auto slot = [](int id, auto* function) {
    return PyType_Slot{id, reinterpret_cast<void*>(function)};
  };
  std::array slots{slot(Py_tp_dealloc, free_as_array),
                   slot(Py_tp_getattro, attribute_of_any_object),
                   slot(Py_tp_richcompare, refuse<kNothing, PyObject*, PyObject*, int>),
                   slot(Py_tp_iter, refuse<kNothing, PyObject*>),
                   slot(Py_mp_length, refuse<Py_ssize_t{-1}, PyObject*>),
                   slot(Py_mp_subscript, refuse<kNothing, PyObject*, PyObject*>),
                   slot(Py_mp_ass_subscript, refuse<-1, PyObject*, PyObject*, PyObject*>),
                   PyType_Slot{}};
  static const std::string name = std::string("polder.") + kName;
  PyType_Spec spec{name.c_str(), static_cast<int>(npy_api::get().PyArray_Type_->tp_basicsize), 0,
                   Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION, slots.data()};
  PyObject* type = PyType_FromSpec(&spec);
  if (type == nullptr) throw py::error_already_set();
  py::handle(type).attr("__array_function__") = raiser();
  return reinterpret_cast<PyTypeObject*>(type);
}

// An instance of a subclass, such as a masked array, can only change to a type of its own layout.
py::object expired_subclass(const py::handle& type) {
  static const py::handle known = py::dict().release();
  if (!known.contains(type)) {
    const py::cpp_function raise = raiser();
    py::dict members(py::arg("__slots__") = py::tuple());
    for (const char* name : {"__getattr__", "__getitem__", "__setitem__", "__iter__", "__len__",
                             "__bool__", "__array_function__", "__array_ufunc__"}) {
      members[name] = raise;
    }
    for (const py::handle name : py::module_::import("builtins").attr("dir")(type)) {
      if (name.cast<std::string>().starts_with('_')) continue;
      members[name] = py::handle(reinterpret_cast<PyObject*>(&PyProperty_Type))(raise);
    }
    known[type] = py::type::of(type)(kName, py::make_tuple(type), members);
  }
  return known[type];
}

// Takes no arithmetic, and NumPy's complaints about that show its name.
py::dtype expired_dtype() {
  py::list fields;
  fields.append(py::make_tuple(kName, "V0"));
  fields.append(py::make_tuple("take it again", "V0"));
  return py::dtype::from_args(fields);
}

}  // namespace

void expire_array(py::handle array) {
  static const py::handle dtype = expired_dtype().release();
  static PyTypeObject* const type = make_expired_type();
  auto& fields = *array_proxy(array.ptr());
  if (fields.descr == dtype.ptr()) return;
  if (Py_IS_TYPE(array.ptr(), npy_api::get().PyArray_Type_)) {
    Py_SET_TYPE(array.ptr(), type);
  } else if (PyType_HasFeature(Py_TYPE(array.ptr()), Py_TPFLAGS_HEAPTYPE) != 0) {
    array.attr("__class__") = expired_subclass(py::type::handle_of(array));
  }
  // For compiled code that already holds it as an array.
  std::fill_n(fields.dimensions, fields.nd, 0);
  fields.flags &= ~npy_api::NPY_ARRAY_WRITEABLE_;
  Py_DECREF(std::exchange(fields.descr, dtype.inc_ref().ptr()));
  Py_XDECREF(std::exchange(fields.base, py::none().release().ptr()));
}

}  // namespace polder::python
