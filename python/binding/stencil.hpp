// polder._core.Stencil: core::Stencil, with Python's functions as its rules.
#pragma once

#include <pybind11/pybind11.h>

namespace polder::python {

void bind_stencil(pybind11::module_& module);

}  // namespace polder::python
