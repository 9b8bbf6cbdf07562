// The order of a set, and what pop() takes next, follow from its table, and so from its history.
#pragma once

#include <pybind11/pybind11.h>

#include <vector>

namespace polder::python {

// Adds the members in their order, and returns the layout of the table.
std::vector<Py_ssize_t> read_set(pybind11::handle set, std::vector<PyObject*>& members);

// Also of a frozenset that nothing has used yet. The layout counts only if the members have the
// hashes that they had: texts and addresses have others in each process.
void put_set(pybind11::handle set, const pybind11::list& members, const pybind11::bytes& layout);

}  // namespace polder::python
