#include "holding.hpp"

#include <array>

#include "container_tokens.hpp"

namespace polder::python {
namespace {

namespace py = pybind11;

struct Token {
  PyWeakReference reference;
  const void* address;
};

PyTypeObject* token_type() {
  static PyObject* const type = [] {
    PyType_Slot none{};
    PyType_Spec spec{"polder.Ended", sizeof(Token), 0, Py_TPFLAGS_DEFAULT, &none};
    return PyType_FromSpecWithBases(&spec, py::module_::import("weakref").attr("ref").ptr());
  }();
  return reinterpret_cast<PyTypeObject*>(type);
}

Token* as_token(py::handle held) {
  return Py_IS_TYPE(held.ptr(), token_type()) ? reinterpret_cast<Token*>(held.ptr()) : nullptr;
}

}  // namespace

py::object token_for(py::handle object) {
  if (Py_TYPE(object.ptr())->tp_weaklistoffset == 0) return token_for_container(object);
  for (PyObject* each = *PyObject_GET_WEAKREFS_LISTPTR(object.ptr()); each != nullptr;
       each = reinterpret_cast<PyObject*>(reinterpret_cast<PyWeakReference*>(each)->wr_next)) {
    if (as_token(each) != nullptr) return py::reinterpret_borrow<py::object>(each);
  }
  py::object token = py::handle(reinterpret_cast<PyObject*>(token_type()))(object);
  reinterpret_cast<Token*>(token.ptr())->address = object.ptr();
  return token;
}

PyObject* resolved(py::handle held) {
  if (const ContainerToken* token = as_container_token(held))
    return token->lives() ? token->container : held.ptr();
  const Token* token = as_token(held);
  if (token == nullptr) return held.ptr();
  PyObject* const object = token->reference.wr_object;
  return object != Py_None && Py_REFCNT(object) > 0 ? object : held.ptr();
}

const void* address_of(py::handle held) {
  if (const ContainerToken* token = as_container_token(held)) return token->container;
  const Token* token = as_token(held);
  return token != nullptr ? token->address : held.ptr();
}

py::dict variables_of(py::handle frame) {
  static const py::handle kLocals = PyUnicode_InternFromString("f_locals");
  static const py::handle kCode = PyUnicode_InternFromString("f_code");
  static const std::array<py::handle, 3> kNames{PyUnicode_InternFromString("co_varnames"),
                                                PyUnicode_InternFromString("co_cellvars"),
                                                PyUnicode_InternFromString("co_freevars")};
  py::dict locals = frame.attr(kLocals);
  const py::object code = frame.attr(kCode);
  const bool is_copy = (reinterpret_cast<PyCodeObject*>(code.ptr())->co_flags & CO_OPTIMIZED) != 0;
  // With fewer, the frame does not hold it. With more, the program has it from locals().
  if (!is_copy || locals.ref_count() != 2) return locals;
  auto variables = py::reinterpret_steal<py::dict>(PyDict_Copy(locals.ptr()));
  for (const py::handle names : kNames) {
    for (const py::handle name : py::tuple(code.attr(names))) {
      if (locals.contains(name)) PyDict_DelItem(locals.ptr(), name.ptr());
    }
  }
  return variables;
}

void drop_overwritten(py::handle frame) {
  for (const py::handle part : py::module_::import("gc").attr("get_referents")(frame)) {
    if (!PyTuple_CheckExact(part.ptr())) continue;  // a running frame shows no other
    for (Py_ssize_t at = 0; at < PyTuple_GET_SIZE(part.ptr()); ++at)
      Py_DecRef(std::exchange(PySequence_Fast_ITEMS(part.ptr())[at], Py_NewRef(Py_None)));
  }
}

}  // namespace polder::python
