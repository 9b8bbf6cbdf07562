// One record of a NumPy array is no copy, as one number is: it points into the array's memory.
#pragma once

#include <pybind11/numpy.h>

#include <functional>

namespace polder::python {

using Holds = std::function<bool(const void* address)>;

// If it is such a record, it gets a copy of its bytes. So do those in it, unless Python's collector
// tracks it.
void detach_records(pybind11::handle object, const Holds& holds);

// It looks at every object that Python's collector tracks.
void detach_all_records(const Holds& holds);

}  // namespace polder::python
