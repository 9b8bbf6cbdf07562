// Tokens for lists and dicts, which take no weak reference. From the first one on, the deallocators
// of both types tell a token of its container's end.
#pragma once

#include <pybind11/pybind11.h>

namespace polder::python {

struct ContainerToken {
  PyObject head;
  PyObject* container;
  bool has_ended;
};

pybind11::object token_for_container(pybind11::handle container);
const ContainerToken* as_container_token(pybind11::handle held);  // or null

}  // namespace polder::python
