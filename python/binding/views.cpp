#include "views.hpp"

#include <map>
#include <set>
#include <utility>

#include "dtypes.hpp"
#include "expiry.hpp"
#include "holding.hpp"
#include "records.hpp"

namespace polder::python {
namespace {

using py::detail::array_proxy;
using py::detail::npy_api;

// Objects that Python's collector tracks, among them all that were made since the last call. Older
// generations are listed only if a collection may have moved some there.
py::list young_objects() {
  constexpr int kGenerations = 3;
  static const py::handle collector = py::module_::import("gc").release();
  static std::array<py::ssize_t, kGenerations> collections{-1, -1, -1};
  const py::list statistics = collector.attr("get_stats")();
  bool has_collected = false;
  for (int generation = 0; generation < kGenerations; ++generation) {
    const auto count = statistics[generation]["collections"].cast<py::ssize_t>();
    if (std::exchange(collections.at(generation), count) != count) has_collected = true;
  }
  return has_collected ? collector.attr("get_objects")() : collector.attr("get_objects")(0);
}

py::object running_frame() {
  auto* const frame = reinterpret_cast<PyObject*>(PyEval_GetFrame());
  return py::reinterpret_borrow<py::object>(frame != nullptr ? frame : Py_None);
}

// What a memoryview, an instance of a subclass or the helper of `as_strided` was made from.
const PyObject* wrapped_by(py::handle object) {
  if (PyMemoryView_Check(object.ptr())) {
    const auto* view = reinterpret_cast<const PyMemoryViewObject*>(object.ptr());
    return (view->flags & _Py_MEMORYVIEW_RELEASED) != 0 ? nullptr : view->view.obj;
  }
  const PyTypeObject* type = Py_TYPE(object.ptr());
  if ((type->tp_flags & Py_TPFLAGS_HEAPTYPE) == 0) return nullptr;
  if (py::isinstance<py::array>(object)) return array_proxy(object.ptr())->base;
  if (std::string_view(type->tp_name) != "DummyArray") return nullptr;
  return py::getattr(object, "base", py::none()).ptr();
}

}  // namespace

py::array Views::wrap(const core::RawView& raw, std::size_t dimensions, const py::dtype& dtype,
                      bool writable) {
  const std::array<py::ssize_t, 3> all_strides{raw.plane_bytes, raw.row_bytes, size_of(dtype)};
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
  py::ssize_t bytes = view.size() == 0 ? 0 : size_of(dtype);
  for (py::ssize_t d = 0; d < view.ndim() && bytes > 0; ++d)
    bytes += (view.shape(d) - 1) * view.strides(d);
  taken_.push_back({std::move(anchor), view, {first, static_cast<std::size_t>(bytes)}});
  return view;
}

// Records are in no list of Python's, so all objects are searched if something other than a
// variable refers to a view or a slice.
void Views::keep_records() const {
  const auto has_records = [](const Taken& each) { return has_fields(each.view.dtype()); };
  if (std::ranges::none_of(taken_, has_records)) return;
  const Holds holds = std::bind_front(&Views::holds, this);
  std::map<PyObject*, py::ssize_t> references;
  for (const Taken& taken : taken_) references[taken.view.ptr()] = 1;
  std::set<PyObject*> scopes;
  const auto search = [&](const py::dict& variables) {
    for (const auto& [name, value] : variables) {
      detach_records(value, holds);
      if (py::isinstance<py::array>(value) && holds(array_proxy(value.ptr())->data))
        ++references[value.ptr()];
    }
  };
  for (py::object frame = running_frame(); !frame.is_none(); frame = frame.attr("f_back")) {
    for (const py::dict& variables : {py::dict(frame.attr("f_globals")), variables_of(frame)}) {
      const bool is_copy = variables.ref_count() == 1;
      if (is_copy || scopes.insert(variables.ptr()).second) search(variables);
    }
  }
  py::ssize_t arrays = 0;
  for (const Taken& taken : taken_) arrays += taken.anchor.ref_count() - 1;
  const auto has_more = [](const auto& one) { return Py_REFCNT(one.first) > one.second; };
  if (arrays > std::ssize(references) || std::ranges::any_of(references, has_more))
    detach_all_records(holds);
}

bool Views::retire_all() {
  keep_records();
  for (const Taken& taken : taken_) expire_array(taken.view);
  find_wrappers();
  for (py::object frame = running_frame(); !frame.is_none() && any_left();
       frame = frame.attr("f_back")) {
    retire_among(variables_of(frame));
    if (any_left()) retire_among(frame.attr("f_globals"));
  }
  if (any_left()) PyGC_Collect();
  const bool all_retired = !any_left();
  taken_.clear();
  wrappers_.clear();
  return all_retired;
}

void Views::find_wrappers() {
  if (std::ranges::none_of(taken_, [](const Taken& each) { return each.view.ref_count() > 1; }))
    return;
  for (const py::handle object : young_objects()) {
    if (is_view(wrapped_by(object))) wrappers_.emplace_back(object);
  }
}

bool Views::is_view(const PyObject* object) const {
  return std::ranges::any_of(taken_, [&](const Taken& each) { return each.view.ptr() == object; });
}

bool Views::holds(const void* address) const {
  return std::ranges::any_of(taken_, [&](const Taken& each) {
    return address >= each.memory.data() && address < each.memory.data() + each.memory.size();
  });
}

void Views::retire_among(const py::object& variables) const {
  for (const auto& [name, value] : py::dict(variables)) {
    if (PyMemoryView_Check(value.ptr()) && wrapped_by(value) != nullptr &&
        holds(PyMemoryView_GET_BUFFER(value.ptr())->buf)) {
      if (reinterpret_cast<PyMemoryViewObject*>(value.ptr())->exports == 0) value.attr("release")();
    } else if (py::isinstance<py::array>(value)) {
      const auto& array = *array_proxy(value.ptr());
      const auto is_base = [&](const Taken& each) { return each.anchor.ptr() == array.base; };
      if (holds(array.data) || is_view(array.base) || std::ranges::any_of(taken_, is_base))
        expire_array(value);
    }
  }
}

bool Views::any_left() const {
  const auto has_slices = [](const Taken& each) { return each.anchor.ref_count() > 1; };
  const auto still_wraps = [&](const py::weakref& each) { return is_view(wrapped_by(each())); };
  return std::ranges::any_of(taken_, has_slices) || std::ranges::any_of(wrappers_, still_wraps);
}

}  // namespace polder::python
