// NumPy 2 has moved the fields of a dtype, and pybind11 before 2.12 reads them where they were. So
// these stand in for its itemsize(), nbytes() and has_fields(). Give a new array its strides, too.
#pragma once

#include <pybind11/numpy.h>

namespace polder::python {

inline pybind11::ssize_t size_of(const pybind11::dtype& dtype) {
  static const pybind11::handle kName = PyUnicode_InternFromString("itemsize");
  return dtype.attr(kName).cast<pybind11::ssize_t>();
}

inline std::size_t bytes_in(const pybind11::array& array) {
  return static_cast<std::size_t>(array.size() * size_of(array.dtype()));
}

inline bool has_fields(const pybind11::dtype& dtype) {
  return dtype.kind() == 'V' && !dtype.attr("names").is_none();
}

}  // namespace polder::python
