// The module's procedures for stencils, on the C interface.
#include <deque>

#include "c/binding.hpp"
#include "fortran/handles.hpp"
#include "fortran/keeping.hpp"
#include "polder/binding.hpp"
#include "polder/stencil_core.hpp"

namespace polder::fortran {

// All of these are as in the module.
struct FortranStencil {
  polder_stencil* stencil;
  int dimensions;
  int reach;
};

struct FortranField {
  FortranArray array;
  core::FieldKind kind;  // in the room of an int
  std::int64_t number;
  std::int64_t element_size;
};

struct FortranSlice {
  std::array<std::int64_t, 3> lower, upper, owned_lower, owned_upper;
  std::int64_t step;
  polder_slice slice;
  std::int64_t reach;  // that may be read
  void* row;           // of a constant that is being loaded
};
static_assert(sizeof(FortranSlice) == (13 + 17) * sizeof(std::int64_t));

struct FortranNetwork {
  polder_network network;
  int element;
};

struct FortranNode {
  FortranSlice slice;
  std::int64_t number;
  std::array<std::int64_t, 3> cell;
  bool is_owned;
  int element;
  const polder_node* node;

  void* for_value(Any value) const {
    Argument(value).require_type(element).require_count(1);
    return value->base_addr;
  }
};

namespace {

using Kernel = void (*)(const FortranSlice&);

FortranSlice slice_of(const polder_slice& slice, std::int64_t reach = 0, void* row = nullptr) {
  FortranSlice made{.step = slice.step, .slice = slice, .reach = reach, .row = row};
  for (int d = 0; d < slice.dimensions; ++d) {
    const int in_c = slice.dimensions - 1 - d;
    made.lower.at(d) = slice.box.begin[in_c];
    made.upper.at(d) = slice.box.end[in_c] - 1;
    made.owned_lower.at(d) = slice.owned.begin[in_c];
    made.owned_upper.at(d) = slice.owned.end[in_c] - 1;
  }
  return made;
}

FortranField field_of(const FortranStencil& in, polder_field field, core::FieldKind kind,
                      Any mold) {
  return {{field.array, Argument(mold).type(), in.dimensions},
          kind,
          static_cast<std::int64_t>(field.number),
          static_cast<std::int64_t>(field.element_size)};
}

struct Callback {
  Kernel call;
  FortranStencil stencil;
};

void load_row(const std::int64_t* first, std::size_t count, void* cells, void* context) {
  const auto& [load, stencil] = *static_cast<Callback*>(context);
  polder_slice row{.dimensions = stencil.dimensions};
  for (int d = 0; d < row.dimensions; ++d) {
    row.box.begin[d] = first[d];
    row.box.end[d] = first[d] + (d + 1 == row.dimensions ? static_cast<std::int64_t>(count) : 1);
  }
  row.owned = row.box;
  load(slice_of(row, 0, cells));
}

void advance(const FortranStencil& of, std::int64_t steps, Kernel kernel, const void* caller) {
  const auto step = [](const polder_slice* slice, void* context) {
    const auto& [call, stencil] = *static_cast<Callback*>(context);
    call(slice_of(*slice, stencil.reach));
  };
  Callback callback{kernel, of};
  look_before_loop();
  c::advance(*of.stencil, steps, step, &callback, caller);
}

}  // namespace

extern "C" {

FortranStencil polder_f_declare_stencil(Any name, Any extents, int reach,
                                        const double* cell_time_ns, const int* exchange_every,
                                        const polder_access* access, Any periodic) {
  const std::string text = Argument(name).text();
  const int dimensions = static_cast<int>(Argument(extents).count());
  if (dimensions < 2 || dimensions > 3) polder_fail("a stencil has two or three dimensions");
  polder_stencil_spec spec{.name = text.c_str(), .dimensions = dimensions, .reach = reach};
  std::ranges::copy(points_in(extents, dimensions), spec.extents);
  if (cell_time_ns != nullptr) spec.cell_time_ns = *cell_time_ns;
  if (exchange_every != nullptr) spec.exchange_every = *exchange_every;
  if (access != nullptr) spec.access = *access;
  if (periodic != nullptr) {
    const std::string logicals = Argument(periodic).require_count(dimensions).bytes();
    for (int d = 0; d < dimensions; ++d)
      spec.periodic[dimensions - 1 - d] = logicals[d * periodic->elem_len] != 0 ? 1 : 0;
  }
  return {polder_declare_stencil(&spec), dimensions, reach};
}

FortranField polder_f_declare_field(const FortranStencil& in, Any name, Any mold) {
  const polder_field field =
      polder_declare_field(in.stencil, Argument(name).text().c_str(), {Argument(mold).type()});
  return field_of(in, field, core::FieldKind::kStepped, mold);
}

FortranField polder_f_declare_record(const FortranStencil& in, Any name, Any mold) {
  const polder_field field =
      polder_declare_record(in.stencil, Argument(name).text().c_str(), {Argument(mold).type()});
  return field_of(in, field, core::FieldKind::kRecord, mold);
}

FortranField polder_f_declare_constant(const FortranStencil& in, Any name, Any outside,
                                       Kernel load) {
  static auto* const loads = new std::deque<Callback>;  // as lasting as the stencils
  const polder_field field = polder_declare_constant(
      in.stencil, Argument(name).text().c_str(), {Argument(outside).require_count(1).type()},
      load_row, &loads->emplace_back(load, in), outside->base_addr);
  return field_of(in, field, core::FieldKind::kConstant, outside);
}

FortranSlice polder_f_own(const FortranStep& in, const FortranStencil& of) {
  return slice_of(polder_own(in.step, of.stencil));
}

void polder_advance_int32_(const FortranStencil& of, const std::int32_t& steps, Kernel kernel) {
  advance(of, steps, kernel, __builtin_return_address(0));
}

void polder_advance_int64_(const FortranStencil& of, const std::int64_t& steps, Kernel kernel) {
  advance(of, steps, kernel, __builtin_return_address(0));
}

void polder_f_keep_stencil(const FortranStep& in, const FortranStencil& of) {
  polder_keep_stencil(in.step, of.stencil);
}

void polder_f_revert_stencil(const FortranStep& in, const FortranStencil& of) {
  polder_revert_stencil(in.step, of.stencil);
}

void polder_f_view_slice_real64(const FortranSlice& in, const FortranField& of,
                                polder_view_mode mode, CFI_cdesc_t* cells) {
  require_fit(cells, of.array);
  const bool reads = mode == POLDER_READ;
  const bool is_loading = in.row != nullptr;
  if (is_loading != (of.kind == core::FieldKind::kConstant && !reads))
    polder_fail("a constant is written only by its load, which can view nothing else");
  const bool is_record = of.kind == core::FieldKind::kRecord;
  polder_box box = is_record ? in.slice.owned : in.slice.box;
  for (int d = 0; d < cells->rank && reads && !is_record; ++d) {
    box.begin[d] -= in.reach;
    box.end[d] += in.reach;
  }
  const core::Addressing at = is_loading
                                  ? core::Addressing{}
                                  : static_cast<const core::RawSlice*>(in.slice.cells)->addressing;
  const std::int64_t size = of.element_size;
  const std::array strides{at.plane_stride * size, at.row_stride * size, size};
  const polder_field field{of.array.array, static_cast<std::size_t>(of.number),
                           static_cast<std::size_t>(size)};
  point_at(cells, box, &strides.at(3 - cells->rank), [&] {
    if (is_loading) return in.row;
    return reads ? const_cast<void*>(polder_read_at(&in.slice, field, box.begin))
                 : polder_write_at(&in.slice, field, box.begin);
  });
}
[[gnu::alias(
    "polder_f_view_slice_real64")]] decltype(polder_f_view_slice_real64) polder_f_view_slice_real32,
    polder_f_view_slice_int32, polder_f_view_slice_int64;

FortranNetwork polder_f_declare_network(const FortranStencil& in, Any name, Any mold, Any cells,
                                        Any links) {
  const std::size_t count = Argument(cells).count() / in.dimensions;
  std::vector<polder_link> joined;
  const auto numbers = links != nullptr ? Argument(links).integers() : std::vector<std::int64_t>();
  if (numbers.size() % 3 != 0) polder_fail("a link has two nodes and a delay");
  for (auto link = numbers.begin(); link != numbers.end(); link += 3)
    joined.push_back(
        {static_cast<std::size_t>(link[0]), static_cast<std::size_t>(link[1]), link[2]});
  const polder_type type = Argument(mold).type();
  return {polder_declare_network(in.stencil, Argument(name).text().c_str(), {type},
                                 points_in(cells, in.dimensions, count).data(), count,
                                 joined.data(), joined.size()),
          type};
}

void polder_for_each_node_(const FortranSlice& in, const FortranNetwork& of,
                           void (*visit)(const FortranNode&)) {
  if (in.row != nullptr) polder_fail("a constant's load cannot visit nodes");
  auto call = [&](const polder_node* node) {
    FortranNode made{
        in, static_cast<std::int64_t>(node->number), {}, node->is_owned != 0, of.element, node};
    std::reverse_copy(node->cell, node->cell + in.slice.dimensions, made.cell.begin());
    visit(made);
  };
  const auto pass_on = [](const polder_node* node, void* context) {
    (*static_cast<decltype(call)*>(context))(node);
  };
  polder_for_each_node(&in.slice, of.network, pass_on, &call);
}

void polder_f_node_value(const FortranNode& of, Any value) {
  polder_node_value(of.node, of.for_value(value));
}

void polder_f_node_heard(const FortranNode& of, int link, Any value) {
  polder_node_heard(of.node, link, of.for_value(value));
}

void polder_f_set_node(const FortranNode& of, Any value) {
  polder_set_node(of.node, of.for_value(value));
}

}  // extern "C"
}  // namespace polder::fortran
