// Tokens for lists, dicts, tuples and cells, which take no weak reference. From the first one on,
// the deallocators of those types tell a token of its container's end.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

namespace polder::python {

// `zip` and its like fill their tuple anew once nobody else holds it, which ends it too.
struct Member {
  PyObject* address;
  pybind11::object token;  // if it has one, since another may get its address
};

struct ContainerToken {
  PyObject head;
  PyObject* container;
  bool has_ended;
  std::vector<Member>* members;  // the first few, of a tuple

  bool lives() const;
};

pybind11::object token_for_container(pybind11::handle container, std::vector<Member> members = {});
const ContainerToken* as_container_token(pybind11::handle held);  // or null

}  // namespace polder::python
