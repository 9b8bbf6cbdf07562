// How a stencil stands in a save: the names that it declares, and the form of its bytes. All of it
// outlives a release. See docs/formats.md.
#pragma once

#include <optional>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "polder/stencil_core.hpp"
#include "stencil/census.hpp"

namespace polder::stencil {

// All that the legs follow from. The name of the cells holds it, so that workers and saves must
// agree on it.
struct Plan {
  Grid grid;
  StencilOptions options;
};

std::string name_of_cells(std::string_view stencil, const Plan& plan);
std::string name_of_kept_copy(std::string_view stencil);

// Nothing unless `name` is that of the cells of this stencil, on a grid of the same extents.
std::optional<Plan> plan_in(std::string_view name, std::string_view stencil, const Grid& grid);

// Each field is declared as a state that holds one element. One without a name has a number, among
// the stencil's fields, records and constants without a name.
std::string name_of_field(std::string_view stencil, std::string_view field, core::FieldKind kind);
std::string name_of_field(std::size_t number, core::FieldKind kind);

// Workers compare their loops' sites, and unequal steps could make equally many legs.
std::string site_of_advance(Index steps, std::string_view file);
std::optional<Index> steps_in(std::string_view site);

// A worker's bytes start with this.
struct SavedTeams {
  std::vector<int> captains;  // that hold the cells
  bool are_even = false;      // as in Stencil
  POLDER_FIELDS(captains, are_even)
};

// A captain's go on with this, and then its box of each field and record as cargo.
struct SavedHeader {
  std::uint32_t version = 1;
  Cuts::State cuts;
  Census::Progress census;
  POLDER_FIELDS(version, cuts, census)
};

// Each of the two comes after its size in 4 bytes.
template <class Part>
std::string with_size(const Part& part) {
  return encode(encode(part).header).header;
}

template <class Part>
Part take_part(Bytes& saved) {
  const auto size = load_unaligned<std::uint32_t>(saved.data());
  const Bytes part = saved.subspan(sizeof size, size);
  saved = saved.subspan(sizeof size + size);
  return decode<Part>(chars_in(part));
}

}  // namespace polder::stencil
