#pragma once

#include <pybind11/pybind11.h>

namespace polder::python {

void bind_loop(pybind11::module_& module);

}  // namespace polder::python
