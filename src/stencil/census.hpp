// Now and then all teams' reports are gathered, and make a map of the work in the whole grid. The
// cuts between the groups then creep to where that map puts them, or if it pays, all cuts jump at
// once. Every captain comes to the same cuts by itself. journal/stencil-census.md has the
// measurements.
#pragma once

#include <optional>

#include "stencil/load_report.hpp"
#include "stencil/reach_map.hpp"

namespace polder::stencil {

// What a team gives to a census.
struct Account {
  LoadReport report;
  Box3 next;                   // with which it begins the next leg
  ReachMap::Runs far_tiles{};  // in its box, while that map is not known
  POLDER_FIELDS(report, report.unit, next.begin.at, next.end.at, far_tiles)
};

struct Recut {
  std::vector<Box3> from;  // by team
  Cuts cuts;
};

enum class Need : bool { kIfItPays, kAlways };

struct Census {
  Census(const Grid& grid, std::span<const Account> accounts, bool are_costs_timed = false);

  std::vector<Load> loads;
  std::vector<Box3> boxes;  // these three by team
  std::vector<double> works;
  std::vector<double> shares;
  bool has_costs;
};

// Without a jump, a cut moves by at most `creep` cells in a step.
std::optional<Recut> recut_by(const Grid& grid, const Teams& teams, const Census& census, Need need,
                              double creep);

// Says when one is due. All workers keep it alike. The first ones soon follow each other, since the
// machines' speeds are only just being learnt.
class CensusCalendar {
 public:
  // The steps of a usual superstep, and how many of those pass between two.
  struct Rhythm {
    Index steps = 1;
    Index least = 0;
    Index most = 1;
  };

  // The time since the last one, after so many more steps, as a share of the due gap.
  double ripeness(const Rhythm& rhythm, Index more_steps) const;

  void count_steps(Index steps) { steps_ += steps; }
  void count_census();

  POLDER_FIELDS(steps_, censuses_)

 private:
  Index steps_ = 0;  // since the last one
  Index censuses_ = 0;
};

}  // namespace polder::stencil
