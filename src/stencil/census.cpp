#include "stencil/census.hpp"

#include <numeric>

#include "stencil/planners.hpp"

namespace polder::stencil {
namespace {

// New cuts are expected to gain for so many steps.
constexpr double kStepsOfGain = 500;

// To send a cell, and to load its constants, takes as long as so many of its steps.
constexpr double kStepsToMove = 25;

// What a jump costs however little it moves, as the steps that ran ahead are undone.
constexpr double kStepsForAJump = 20;

// The planners soon mend a team whose work is up to so many times its due.
constexpr double kMendedInGroup = 1.3;

double sum(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

// The work for each share, of the team or group that holds up all.
double heaviest(const Teams& teams, const Census& census) {
  const std::span works = census.works;
  const std::span shares = census.shares;
  double most = 0;
  for (std::size_t team = 0; team < teams.count(); ++team)
    most = std::max(most, works[team] / shares[team] / kMendedInGroup);
  const std::vector<std::size_t> starts = starts_of_groups(teams);
  for (std::size_t at = 1; at < starts.size(); ++at) {
    const std::size_t count = starts[at] - starts[at - 1];
    most = std::max(most, sum(works.subspan(starts[at - 1], count)) /
                              sum(shares.subspan(starts[at - 1], count)));
  }
  return most;
}

double most_cells_gained(const Grid& grid, const Recut& recut) {
  Index most = 0;
  for (auto from = recut.from.begin(); const Box3& box : recut.cuts.boxes(grid.bounds))
    most = std::max(most, box.size() - overlap(box, *from++).size());
  return static_cast<double>(most);
}

// For which a jump would gain, if the excess fell evenly while the cuts crept to their aims.
double steps_of_gain(const Grid& grid, const Teams& teams, const Census& census, double creep) {
  Cuts cuts = Cuts::between(grid, teams, census.boxes);
  cuts.aim(grid.bounds, census.loads, census.shares, Cuts::Axes::kStay);
  const auto way = static_cast<double>(cuts.longest_way());
  return way >= 2 * kStepsOfGain * creep ? kStepsOfGain : way / creep / 2;
}

}  // namespace

Census::Census(const Grid& grid, std::span<const Account> accounts, bool are_costs_timed)
    : has_costs(are_costs_timed) {
  std::vector<LoadReport> reports;
  for (const Account& account : accounts) {
    reports.push_back(account.report);
    boxes.push_back(account.next);
  }
  to_one_unit(grid, reports);
  for (const LoadReport& report : reports) {
    const std::vector<Load> own = loads_of(grid, report);
    loads.insert(loads.end(), own.begin(), own.end());
    works.push_back(work_of(own));
  }
  shares = lasting_shares_from(reports);
}

std::optional<Recut> recut_by(const Grid& grid, const Teams& teams, const Census& census, Need need,
                              double creep) {
  const auto& [loads, from, works, shares, has_costs] = census;
  const double due = sum(works) / sum(shares);
  const double excess = heaviest(teams, census) - due;
  if (need == Need::kIfItPays && excess * kStepsOfGain <= due * kStepsForAJump) return std::nullopt;
  const double gain = excess * steps_of_gain(grid, teams, census, creep) - due * kStepsForAJump;
  if (need == Need::kIfItPays && gain <= 0) return std::nullopt;

  Recut recut{from, Cuts::between(grid, teams, from)};
  // An old axis would cut dear ground into thin strips, whose halos cost more than their cells.
  recut.cuts.aim(grid.bounds, loads, shares,
                 has_costs ? Cuts::Axes::kTurnFreely : Cuts::Axes::kMayTurn);
  recut.cuts.jump();
  if (need == Need::kIfItPays && gain <= most_cells_gained(grid, recut) * kStepsToMove)
    return std::nullopt;
  return recut;
}

double CensusCalendar::ripeness(const Rhythm& rhythm, Index more_steps) const {
  constexpr Index kMostDoublings = 20;
  const Index supersteps = (Index{1} << std::min(censuses_, kMostDoublings)) / 2;
  const Index gap =
      std::max<Index>(1, rhythm.steps * std::clamp(supersteps, rhythm.least, rhythm.most));
  return static_cast<double>(steps_ + more_steps) / static_cast<double>(gap);
}

void CensusCalendar::count_census() {
  steps_ = 0;
  ++censuses_;
}

}  // namespace polder::stencil
