#include "stencil/migration/header_of_0_3.hpp"

namespace polder::stencil::migration {
namespace {

// On every worker.
struct OldTeams {
  std::vector<int> captains;
  bool are_even = false;
  POLDER_FIELDS(captains, are_even)
};

// Behind that, on a captain that has held cells. Only the cuts are still of use.
struct OldHeader {
  using Report = std::array<std::uint8_t, 120>;

  std::uint32_t version = 0;
  std::vector<Cuts::Cut> aims;
  std::vector<Cuts::Cut> cuts;
  bool swings_forward = false;
  Index exchanges = 0;
  std::vector<Report> reports;
  POLDER_FIELDS(version, aims, cuts, swings_forward, exchanges, reports)
};

}  // namespace

SavedHeader take_header_of_0_3(Bytes& saved, const Reader& reader) {
  const Teams holders = reader.teams.led_by(take_part<OldTeams>(saved).captains);
  SavedHeader header{.holders = holders.pattern(), .has_schedule_of_0_3 = true};
  if (saved.empty()) return header;
  std::vector<Cuts::Cut> cuts = take_part<OldHeader>(saved).cuts;
  // One that was never placed cuts an empty box, and has no axis yet.
  for (Cuts::Cut& cut : cuts) cut.axis = std::max(cut.axis, reader.grid.first_axis);
  Cuts all = Cuts::equal(reader.grid, holders);
  all.restore({cuts, cuts});
  header.plans = Planners(reader.grid, holders, reader.rank, reader.stride_of_0_3, all).state();
  return header;
}

}  // namespace polder::stencil::migration
