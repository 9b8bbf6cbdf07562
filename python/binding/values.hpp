// Boxes and bytes, between Python's form and the core's.
#pragma once

#include <pybind11/numpy.h>

#include "dtypes.hpp"
#include "polder/core.hpp"

namespace polder::python {

namespace py = pybind11;

using Indices = std::vector<Index>;
using Corners = std::pair<Indices, Indices>;

inline Box<3> widen(const Corners& box) {
  const auto& [begin, end] = box;
  if (begin.empty() || begin.size() > 3 || end.size() != begin.size()) {
    throw py::value_error("arrays have one to three dimensions");
  }
  return core::widen(begin.size(), begin.data(), end.data());
}

inline py::tuple slices_of(const Box<3>& box, std::size_t dimensions) {
  const Box<3> plain = box.empty() ? Box<3>{} : box;
  py::tuple slices(dimensions);
  for (std::size_t d = 0; d < dimensions; ++d) {
    const std::size_t wide = 3 - dimensions + d;
    slices[d] = py::slice(py::int_(plain.begin[wide]), py::int_(plain.end[wide]), py::none());
  }
  return slices;
}

inline core::Bytes bytes_of(const py::array& values) {
  if ((values.flags() & py::array::c_style) == 0) throw py::value_error("not contiguous");
  return {static_cast<const std::byte*>(values.data()), bytes_in(values)};
}

// Whether the fields of a record type cover all its bytes. Long doubles have padding of their own.
inline bool has_no_padding(const py::dtype& dtype) {
  if (!has_fields(dtype)) return dtype.char_() != 'g' && dtype.char_() != 'G';
  py::ssize_t covered = 0;
  for (const py::handle name : dtype.attr("names")) {
    const py::dtype field = dtype[name];
    if (has_no_padding(field.attr("base"))) covered += size_of(field);
  }
  return covered == size_of(dtype);
}

inline core::Element element_of(const py::dtype& dtype) {
  const auto size = static_cast<std::size_t>(size_of(dtype));
  const auto either = [&](core::Type narrow, core::Type wide) {
    return core::Element{size == 4 ? narrow : size == 8 ? wide : core::Type::kPlain, size};
  };
  if (dtype.kind() == 'f') return either(core::Type::kFloat, core::Type::kDouble);
  if (dtype.kind() == 'i') return either(core::Type::kInt32, core::Type::kInt64);
  if (dtype.kind() == 'u') return either(core::Type::kUint32, core::Type::kUint64);
  return {core::Type::kPlain, size, has_no_padding(dtype)};
}

}  // namespace polder::python
