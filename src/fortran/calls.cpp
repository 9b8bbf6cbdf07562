// The procedures of include/polder/polder.f90, on the C interface. Fortran's first index varies
// fastest, so every list of indices is reversed on its way.
#include <algorithm>

#include "c/binding.hpp"
#include "fortran/handles.hpp"
#include "fortran/keeping.hpp"
#include "fortran/native.hpp"
#include "polder/binding.hpp"

namespace {

using namespace polder::fortran;

polder_box box_of(Any at, Any values, int dimensions) {
  if (values->rank != 0 && values->rank != dimensions)
    polder_fail("the values must be a scalar, or have as many dimensions as the array");
  polder_box box{};
  std::ranges::copy(points_in(at, dimensions), box.begin);
  for (int d = 0; d < dimensions; ++d) {
    const CFI_index_t extent = values->rank == 0 ? 1 : values->dim[dimensions - 1 - d].extent;
    box.end[d] = box.begin[d] + std::max<CFI_index_t>(extent, 0);
  }
  return box;
}

std::string observe(polder_step step, std::string bytes) {
  const auto as_they_are = [](void* out, std::size_t size, void* given) {
    return static_cast<std::string*>(given)->copy(static_cast<char*>(out), size);
  };
  std::string observed = bytes;
  polder_observe(step, as_they_are, &bytes, observed.data(), observed.size());
  return observed;
}

}  // namespace

// As in the module.
struct FortranState {
  std::uint32_t id;
  int element;

  polder_state for_values(Any values) const {
    Argument(values).require_type(element);
    return {id, values->elem_len};
  }
};

extern "C" {

void polder_f_start() { polder_start(); }
void polder_f_finish() { polder_finish(); }
void polder_f_fail(Any message) { polder_fail(Argument(message).text().c_str()); }
int polder_f_rank() { return polder_rank(); }
int polder_f_ranks() { return polder_group_size(0); }
int polder_f_pods() { return polder_group_size(0) / polder_group_size(polder_levels() - 1); }
int polder_f_pod_level() { return polder_levels() - 1; }

FortranArray polder_f_declare_array(Any name, Any mold, Any upper, Any lower, const int* halo,
                                    const polder_access* access, Any per_pod, Any cuts) {
  const std::string text = Argument(name).text();
  const int dimensions = static_cast<int>(Argument(upper).count());
  if (dimensions < 1 || dimensions > 3) polder_fail("an array has one to three dimensions");
  polder_array_spec spec{text.c_str(), {Argument(mold).type()}, dimensions};
  for (int d = 0; d < dimensions; ++d) {
    spec.layout.bounds.begin[d] = lower != nullptr ? points_in(lower, dimensions)[d] : 1;
    spec.layout.bounds.end[d] = points_in(upper, dimensions)[d] + 1;
    spec.halo_before[d] = spec.halo_after[d] = halo != nullptr ? *halo : 0;
  }
  const auto starts = cuts != nullptr ? Argument(cuts).integers() : std::vector<std::int64_t>();
  spec.layout.cuts[0] = starts.data();
  spec.layout.cut_counts[0] = starts.size();
  if (access != nullptr) spec.access = *access;
  const bool is_per_pod = per_pod != nullptr && Argument(per_pod).bytes()[0] != 0;
  return {is_per_pod ? polder_declare_pod_array(&spec, nullptr) : polder_declare_array(&spec),
          spec.element.type, dimensions};
}

FortranState polder_f_declare_state(Any name, Any initial) {
  const polder_type type = Argument(initial).require_count(1).type();
  return {polder_declare_state(Argument(name).text().c_str(), {type}, initial->base_addr).id, type};
}

void polder_f_declare_input(Any path) { polder_declare_input(Argument(path).text().c_str()); }

void polder_f_tile(const FortranArray& of, Any lower, Any upper) {
  const polder_box tile = polder_tile(of.array, polder_rank());
  std::vector<std::int64_t> first;
  std::vector<std::int64_t> last;
  for (int d = of.dimensions; d-- > 0;) {
    first.push_back(tile.begin[d]);
    last.push_back(tile.end[d] - 1);
  }
  Argument(lower).set_integers(first);
  Argument(upper).set_integers(last);
}

int polder_f_owner(const FortranArray& of, Any at) {
  return polder_owner(of.array, points_in(at, of.dimensions).data());
}

FortranStep polder_f_loop(Any count, const int* level) {
  const std::int64_t supersteps = count != nullptr ? points_in(count, 1)[0] : POLDER_UNTIL_BREAK;
  polder::fortran::look_before_loop();
  polder::core::note_opener(polder::c::job().untyped(), __builtin_return_address(0));
  return {polder_open_loop(level != nullptr ? *level : 0, supersteps, "Fortran", 0)};
}

bool polder_f_next(FortranStep& loop) {
  if (loop.has_begun != 0 && loop.step.id != 0) {
    polder::fortran::look_before_boundary();
    polder_next(&loop.step);
  }
  loop.has_begun = 1;
  return loop.step.id != 0;
}

void polder_f_end_loop(const FortranStep& in) { polder_end_loop(in.step); }
void polder_f_arrive(const FortranStep& in) { polder_arrive(in.step); }
void polder_f_wait(const FortranStep& in) { polder_wait(in.step); }
FortranStep polder_f_job() { return {polder_job()}; }

void polder_f_view_real64(const FortranStep& in, const FortranArray& of, polder_view_mode mode,
                          CFI_cdesc_t* cells) {
  require_fit(cells, of);
  const polder_view view = polder_take_view(in.step, of.array, mode, nullptr, 0);
  point_at(cells, view.reach, view.strides, [&] { return polder_cell(&view, view.reach.begin); });
}
[[gnu::alias("polder_f_view_real64")]] decltype(polder_f_view_real64) polder_f_view_real32,
    polder_f_view_int32, polder_f_view_int64;

void polder_f_read(const FortranStep& in, const FortranArray& of, Any at, Any values) {
  std::string bytes = Argument(values).require_type(of.element).bytes();
  polder_read_box(in.step, of.array, box_of(at, values, of.dimensions), bytes.data());
  Argument(values).set_bytes(bytes);
}

void polder_f_write(const FortranStep& in, const FortranArray& of, polder_operation operation,
                    Any at, Any values) {
  const std::string bytes = Argument(values).require_type(of.element).bytes();
  polder_write_box(in.step, of.array, operation, box_of(at, values, of.dimensions), bytes.data());
}

void polder_f_gather(const FortranStep& in, const FortranArray& of, Any points, Any values) {
  std::string bytes = Argument(values).require_type(of.element).bytes();
  const std::size_t count = Argument(values).count();
  const auto indices = points_in(points, of.dimensions, count);
  polder_gather(in.step, of.array, indices.data(), count, bytes.data());
  Argument(values).set_bytes(bytes);
}

void polder_f_scatter(const FortranStep& in, const FortranArray& of, polder_operation operation,
                      Any points, Any values) {
  const std::string bytes = Argument(values).require_type(of.element).bytes();
  const std::size_t count = Argument(values).count();
  const auto indices = points_in(points, of.dimensions, count);
  polder_scatter(in.step, of.array, operation, indices.data(), count, bytes.data());
}

void polder_f_get(const FortranStep& in, const FortranState& state, Any value) {
  Argument(value).require_count(1);
  polder_get(in.step, state.for_values(value), value->base_addr, 1);
}

void polder_f_set(const FortranStep& in, const FortranState& state, Any value) {
  Argument(value).require_count(1);
  polder_set(in.step, state.for_values(value), value->base_addr, 1);
}

void polder_f_reduce(const FortranStep& in, const FortranState& state, polder_operation operation,
                     Any values) {
  const Argument all(values);
  polder_reduce(in.step, state.for_values(values), operation, all.bytes().data(), all.count());
}

void polder_f_broadcast(const FortranStep& in, const FortranState& state, Any value, int root) {
  Argument(value).require_count(1);
  polder_broadcast(in.step, state.for_values(value), value->base_addr, 1, root);
}

int polder_f_asked_to_finish(const FortranStep& in) { return polder_asked_to_finish(in.step); }

void polder_f_observe(const FortranStep& in, Any values) {
  Argument(values).set_bytes(observe(in.step, Argument(values).bytes()));
}

void polder_observe_0_(const FortranStep& in, const polder::fortran::Element& value) {
  char* const bytes = reinterpret_cast<char*>(value.data);
  observe(in.step, {bytes, value.bytes().size()}).copy(bytes, value.bytes().size());
}

void polder_f_print(const FortranStep& in, Any line) {
  polder_printf(in.step, "%s", Argument(line).text().c_str());
}

}  // extern "C"
