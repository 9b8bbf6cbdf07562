// How a stencil stands in a save: the names that it declares, and the form of its bytes. All of it
// outlives a release. See docs/formats.md.
#pragma once

#include <optional>

#include "model/codec.hpp"
#include "model/operations.hpp"
#include "polder/stencil_core.hpp"
#include "stencil/census.hpp"
#include "stencil/planners.hpp"
#include "stencil/schedule.hpp"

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

// So is a network, with a digest of its nodes and links.
std::string name_of_network(std::string_view stencil, const core::NetworkSpec& spec);

// Workers compare their loops' sites, and unequal calls could make equally many supersteps. A job
// that 0.3.0 or an earlier release began names only the steps.
std::string site_of_advance(const AdvanceCall& call, bool names_all, std::string_view file);
std::optional<Index> steps_in(std::string_view site);
std::optional<AdvanceCall> call_in(std::string_view site);  // if it names all

// How far the cells are on their way to other teams, or to another program's schedule.
struct Regrouping {
  Index legs = 0;  // in which the planners have made for equal areas
  bool is_inherited = false;
  POLDER_FIELDS(legs, is_inherited)
};

// A worker's bytes start with this. With `plans`, its box of each field and record follows.
struct SavedHeader {
  Teams::Pattern holders;  // of the cells
  Regrouping regrouping;
  std::optional<Planners::State> plans;
  bool has_schedule_of_0_3 = false;
  std::string networks;         // their values in this worker's box
  bool lacks_planners = false;  // so the plans have only the present leg's itinerary
  CensusCalendar calendar;
  std::optional<ReachMap::Runs> far_tiles{};  // in a part of its own
  POLDER_FIELDS(holders, regrouping, plans, has_schedule_of_0_3, networks, lacks_planners, calendar)
};

// Who opens a save.
struct Reader {
  Grid grid;
  const Teams& teams;
  int rank = 0;
  Index stride_of_0_3 = 0;
};

std::string encode_header(const SavedHeader& header);
SavedHeader take_header(Bytes& saved, const Reader& reader);

// A part comes after its size in 4 bytes.
std::string as_part(const auto& value) {
  const std::string bytes = encode(value).header;
  return std::string(chars_in(core::bytes_of(static_cast<std::uint32_t>(bytes.size())))) + bytes;
}

template <class Part>
Part take_part(Bytes& saved) {
  const auto size = load_unaligned<std::uint32_t>(saved.data());
  const Bytes part = saved.subspan(sizeof size, size);
  saved = saved.subspan(sizeof size + size);
  return decode<Part>(chars_in(part));
}

}  // namespace polder::stencil
