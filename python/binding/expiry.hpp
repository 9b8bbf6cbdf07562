// What becomes of a Python object that points into Polder's memory, once its time is up.
#pragma once

#include <pybind11/numpy.h>

namespace polder::python {

// Makes an array let go of its memory, and raise at every use. The object stays the same, so this
// reaches everybody who holds it.
void expire_array(pybind11::handle array);

}  // namespace polder::python
