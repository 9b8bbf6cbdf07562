#include "polder/stencil.h"

#include <deque>

#include "c/binding.hpp"
#include "model/boxes.hpp"
#include "polder/binding.hpp"
#include "polder/error.hpp"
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

void with_node(const polder_node* node, auto work) try {
  const core::RawSlice& raw = raw_of(node->slice);
  work(raw, core::NodeId{node->network.number, node->number});
} catch (const polder::UsageError& error) {
  polder_fail(error.what());
}

}  // namespace

polder_stencil* polder_declare_stencil(const polder_stencil_spec* spec) noexcept {
  if (spec->name == nullptr || spec->dimensions < 2 || spec->dimensions > 3) {
    polder_fail("a stencil needs a name, and two or three dimensions");
  }
  polder::StencilOptions options{.access = static_cast<polder::Access>(spec->access)};
  if (spec->cell_time_ns != 0) options.cell_time = decltype(options.cell_time)(spec->cell_time_ns);
  if (spec->exchange_every != 0) options.exchange_every = spec->exchange_every;
  options.periodic.assign(spec->periodic, spec->periodic + spec->dimensions);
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

void polder::c::advance(polder_stencil& stencil, Index steps, polder_kernel kernel, void* context,
                        const void* caller) noexcept {
  const auto step = [&](const core::RawSlice& raw) {
    const polder_slice slice = slice_of(raw, stencil.dimensions);
    kernel(&slice, context);
  };
  core::note_opener(job().untyped(), caller);
  stencil.stencil->advance(steps, {step}, {"polder_advance"});
}

void polder_advance(polder_stencil* stencil, int64_t steps, polder_kernel kernel,
                    void* context) noexcept {
  if (kernel == nullptr) polder_fail("polder_advance needs a kernel");
  polder::c::advance(*stencil, steps, kernel, context, __builtin_return_address(0));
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

polder_network polder_declare_network(polder_stencil* stencil, const char* name,
                                      polder_element element, const int64_t* cells,
                                      size_t node_count, const polder_link* links,
                                      size_t link_count) noexcept {
  core::NetworkSpec spec{name != nullptr ? name : "", element_of(element).size};
  for (std::size_t node = 0; node < node_count; ++node, cells += stencil->dimensions) {
    spec.cells.push_back(core::widen(stencil->dimensions, cells, cells).begin);
  }
  for (const auto& [from, to, delay] : std::span(links, link_count))
    spec.links.push_back({from, to, delay});
  return {stencil->stencil->add_network(std::move(spec)), element_of(element).size};
}

void polder_for_each_node(const polder_slice* slice, polder_network network,
                          polder_node_visit visit, void* context) noexcept {
  const core::RawSlice& raw = raw_of(slice);
  if (raw.networks == nullptr) return;
  for (const std::size_t number : raw.networks->nodes_in(network.number, raw.box)) {
    const polder::Point3 cell = raw.networks->cell_of({network.number, number});
    polder_node node{slice, network, number, {}, raw.owned.contains(cell)};
    std::copy(cell.at.end() - slice->dimensions, cell.at.end(), node.cell);
    visit(&node, context);
  }
}

void polder_node_value(const polder_node* node, void* value) noexcept {
  with_node(node, [&](const core::RawSlice& raw, core::NodeId id) {
    core::copy_bytes(raw.networks->value_of(raw, id), static_cast<std::byte*>(value));
  });
}

void polder_node_heard(const polder_node* node, size_t link, void* value) noexcept {
  with_node(node, [&](const core::RawSlice& raw, core::NodeId id) {
    core::copy_bytes(raw.networks->heard(raw, id, link), static_cast<std::byte*>(value));
  });
}

void polder_set_node(const polder_node* node, const void* value) noexcept {
  with_node(node, [&](const core::RawSlice& raw, core::NodeId id) {
    raw.networks->set(raw, id, {static_cast<const std::byte*>(value), node->network.element_size});
  });
}
