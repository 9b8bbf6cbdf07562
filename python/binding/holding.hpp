// Ways to look at the program's objects that do not keep them alive. A program may count on their
// end: it closes a file, or takes a member out of a WeakSet.
#pragma once

#include <pybind11/pybind11.h>

namespace polder::python {

// The one weak reference that stands for `object`, also when that has ended.
pybind11::object token_for(pybind11::handle object);

// Of a token, its object for as long as that lives. Anything else is its own.
PyObject* resolved(pybind11::handle held);

// Where that is, or was.
const void* address_of(pybind11::handle held);

// Before Python 3.13, `f_locals` leaves a copy of each value in the frame. This does not.
pybind11::dict variables_of(pybind11::handle frame);

// Python 3.14 keeps what `f_locals` has overwritten, in case the frame's stack has borrowed it. So
// this is only for a frame at the head of a `for` statement, where nothing is borrowed.
void drop_overwritten(pybind11::handle frame);

}  // namespace polder::python
