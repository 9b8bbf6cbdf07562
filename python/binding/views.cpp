#include "views.hpp"

#include <utility>

namespace polder::python {
namespace {

using py::detail::array_proxy;
using py::detail::npy_api;

// Takes no arithmetic, and NumPy's complaints about that show its name.
py::dtype expired_dtype() {
  py::list fields;
  fields.append(py::make_tuple("polder view used after its superstep", "V0"));
  fields.append(py::make_tuple("take it again", "V0"));
  return py::dtype::from_args(fields);
}

void retire(py::handle array) {
  static const py::handle expired = expired_dtype().release();
  auto& fields = *array_proxy(array.ptr());
  std::fill_n(fields.dimensions, fields.nd, 0);
  fields.flags &= ~npy_api::NPY_ARRAY_WRITEABLE_;
  Py_DECREF(std::exchange(fields.descr, expired.inc_ref().ptr()));
  Py_XDECREF(std::exchange(fields.base, py::none().release().ptr()));
}

}  // namespace

py::array Views::wrap(const core::RawView& raw, std::size_t dimensions, const py::dtype& dtype,
                      bool writable) {
  const std::array<py::ssize_t, 3> all_strides{raw.plane_bytes, raw.row_bytes, dtype.itemsize()};
  std::vector<py::ssize_t> shape(dimensions);
  std::vector<py::ssize_t> strides(all_strides.end() - dimensions, all_strides.end());
  std::byte* first = raw.origin;
  for (std::size_t d = 3 - dimensions; d < 3 && !raw.tile.empty(); ++d) {
    shape[d + dimensions - 3] = raw.reach.extent(d);
    first -= (raw.tile.begin[d] - raw.reach.begin[d]) * all_strides[d];
  }
  clock_ = raw.clock;
  taken_at_ = raw.taken_at;
  return wrap(dtype, std::move(shape), std::move(strides), first, writable);
}

py::array Views::wrap(const py::dtype& dtype, std::vector<py::ssize_t> shape,
                      std::vector<py::ssize_t> strides, std::byte* first, bool writable) {
  py::array anchor(dtype, shape, strides, first, py::none());
  if (!writable) array_proxy(anchor.ptr())->flags &= ~npy_api::NPY_ARRAY_WRITEABLE_;
  py::array view(dtype, std::move(shape), std::move(strides), first, anchor);
  taken_.push_back({std::move(anchor), view});
  return view;
}

bool Views::retire_all() {
  for (const Taken& taken : taken_) retire(taken.view);
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  for (; frame && !frame.is_none() && any_left(); frame = frame.attr("f_back")) {
    retire_among(frame.attr("f_locals"));
    if (any_left()) retire_among(frame.attr("f_globals"));
  }
  if (any_left()) PyGC_Collect();
  const bool all_retired = !any_left();
  taken_.clear();
  return all_retired;
}

void Views::retire_among(const py::object& variables) const {
  for (const auto& [name, value] : py::dict(variables)) {
    if (!py::isinstance<py::array>(value)) continue;
    const PyObject* base = array_proxy(value.ptr())->base;
    const auto is_base = [&](const Taken& taken) { return taken.anchor.ptr() == base; };
    if (std::ranges::any_of(taken_, is_base)) retire(value);
  }
}

bool Views::any_left() const {
  return std::ranges::any_of(taken_, [](const Taken& each) { return each.anchor.ref_count() > 1; });
}

}  // namespace polder::python
