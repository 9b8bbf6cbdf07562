#include "stencil/migration/plans_of_0_4.hpp"

#include <bit>

namespace polder::stencil::migration {
namespace {

struct OldPlanner {
  using Report = std::array<std::uint8_t, 124>;

  Cuts::State cuts;
  Itinerary itinerary;
  std::vector<Move> drafts;
  Index swing = 0;
  std::vector<Report> reports;
  POLDER_FIELDS(cuts, itinerary, drafts, swing, reports)
};

struct OldHeader {
  Teams::Pattern holders;
  Regrouping regrouping;
  std::optional<std::pair<Itinerary, std::vector<OldPlanner>>> plans;
  bool has_schedule_of_0_3 = false;
  std::string networks;
  POLDER_FIELDS(holders, regrouping, plans, has_schedule_of_0_3, networks)
};

}  // namespace

Index legs_to_fit_of_0_4(std::size_t teams) {
  if (teams == 1) return 0;
  const Index tiers =
      std::max<Index>(1, ceiling_of(static_cast<Index>(std::bit_width(teams - 1)) - 1, 4));
  return 3 * tiers * (tiers + 1) / 2 + tiers - 1;
}

SavedHeader take_header_of_0_4(Bytes& saved) {
  auto old = take_part<OldHeader>(saved);
  SavedHeader header{.holders = std::move(old.holders),
                     .regrouping = old.regrouping,
                     .has_schedule_of_0_3 = old.has_schedule_of_0_3,
                     .networks = std::move(old.networks),
                     .lacks_planners = true};
  if (old.plans) header.plans = {old.plans->first};
  return header;
}

}  // namespace polder::stencil::migration
