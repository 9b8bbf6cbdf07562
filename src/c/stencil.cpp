#include "polder/stencil.h"

#include <deque>

#include "c/binding.hpp"
#include "model/boxes.hpp"
#include "polder/stencil_core.hpp"

namespace core = polder::core;
using polder::c::element_of;
using polder::c::narrow;

struct polder_stencil {
  std::shared_ptr<core::Stencil> stencil;
  int dimensions = 0;
  core::RawSlice own;
};

namespace {

// Never destroyed, since a kernel's thread may be the one that exits.
std::deque<polder_stencil>& stencils() {
  static auto* const all = new std::deque<polder_stencil>;
  return *all;
}

polder_slice slice_of(const core::RawSlice& raw, int dimensions) {
  return {narrow(dimensions, raw.box), narrow(dimensions, raw.owned), raw.step, dimensions, &raw};
}

const core::RawSlice& raw_of(const polder_slice* slice) {
  return *static_cast<const core::RawSlice*>(slice->cells);
}

std::ptrdiff_t offset_of(const polder_slice* slice, polder_field field, const int64_t* point) {
  const polder::Point3 wide = core::widen(slice->dimensions, point, point).begin;
  return raw_of(slice).addressing.offset(wide) * static_cast<std::ptrdiff_t>(field.element_size);
}

polder_field declare(core::Stencil& stencil, core::FieldKind kind, const char* name,
                     core::Element element) {
  const std::size_t number = stencil.add_field(
      {kind, std::vector<std::byte>(element.size), {}, name != nullptr ? name : ""});
  return {{static_cast<std::uint32_t>(stencil.declare_as_array(number, element))},
          number,
          element.size};
}

}  // namespace

polder_stencil* polder_declare_stencil(const polder_stencil_spec* spec) noexcept {
  if (spec->name == nullptr || spec->dimensions < 2 || spec->dimensions > 3) {
    polder_fail("a stencil needs a name, and two or three dimensions");
  }
  polder::StencilOptions options{.access = static_cast<polder::Access>(spec->access)};
  if (spec->cell_time_ns != 0) options.cell_time = decltype(options.cell_time)(spec->cell_time_ns);
  if (spec->exchange_every != 0) options.exchange_every = spec->exchange_every;
  const polder::Box3 grid =
      core::widen(spec->dimensions, polder::Point3{}.at.data(), spec->extents);
  return &stencils().emplace_back(
      core::Stencil::declare(polder::c::job().untyped(), spec->name, spec->dimensions, grid,
                             spec->reach, options),
      spec->dimensions);
}

polder_field polder_declare_field(polder_stencil* stencil, const char* name,
                                  polder_element element) noexcept {
  return declare(*stencil->stencil, core::FieldKind::kStepped, name, element_of(element));
}

polder_field polder_declare_record(polder_stencil* stencil, const char* name,
                                   polder_element element) noexcept {
  return declare(*stencil->stencil, core::FieldKind::kRecord, name, element_of(element));
}

polder_field polder_declare_constant(polder_stencil* stencil, const char* name,
                                     polder_element element, polder_load load, void* context,
                                     const void* outside) noexcept {
  if (load == nullptr) polder_fail("a constant needs a function that loads it");
  const std::size_t size = element_of(element).size;
  std::vector<std::byte> beyond(size);
  if (outside != nullptr) std::memcpy(beyond.data(), outside, size);
  const auto load_rows = [=, dimensions = stencil->dimensions](const core::RawSlice& raw) {
    for_each_row(raw.box, [&](const polder::Point3& first) {
      load(&first.at[3 - dimensions], raw.box.extent(2),
           raw.next[0] + raw.addressing.offset(first) * size, context);
    });
  };
  return {{},
          stencil->stencil->add_field(
              {core::FieldKind::kConstant, beyond, load_rows, name != nullptr ? name : ""}),
          size};
}

polder_slice polder_own(polder_step step, polder_stencil* stencil) noexcept {
  stencil->own = stencil->stencil->own(core::StepId{step.id});
  return slice_of(stencil->own, stencil->dimensions);
}

void polder_advance(polder_stencil* stencil, int64_t steps, polder_kernel kernel,
                    void* context) noexcept {
  if (kernel == nullptr) polder_fail("polder_advance needs a kernel");
  const auto step = [&](const core::RawSlice& raw) {
    const polder_slice slice = slice_of(raw, stencil->dimensions);
    kernel(&slice, context);
  };
  stencil->stencil->advance(steps, {step}, {"polder_advance"});
}

void polder_keep_stencil(polder_step step, polder_stencil* stencil) noexcept {
  stencil->stencil->keep(core::StepId{step.id});
}

void polder_revert_stencil(polder_step step, polder_stencil* stencil) noexcept {
  stencil->stencil->revert(core::StepId{step.id});
}

const void* polder_read_at(const polder_slice* slice, polder_field field,
                           const int64_t* point) noexcept {
  return raw_of(slice).now[field.number] + offset_of(slice, field, point);
}

void* polder_write_at(const polder_slice* slice, polder_field field,
                      const int64_t* point) noexcept {
  return raw_of(slice).to_change(field.number) + offset_of(slice, field, point);
}
