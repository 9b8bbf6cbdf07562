// What a team, or a run of teams, tells its planner of its speed and its work.
#pragma once

#include <chrono>

#include "stencil/cuts.hpp"
#include "stencil/first_active_steps.hpp"

namespace polder::stencil {

// How much of each part of a box is stepped, from 0 to 255.
using Activity = std::array<std::uint8_t, 64>;

Activity activity_in(const Grid& grid, const Box3& box, const FirstActiveSteps& first_steps);

struct Pace {
  float speed = 0;  // cells a second, or 0 if there were too few to tell
  float lead = 0;   // how many legs ahead of the exchanges it is
  POLDER_FIELDS(speed, lead)
};

struct LoadReport {
  Box3 box;
  Activity activity{};
  Pace pace;  // the mean of its teams'
  std::int32_t teams = 1;
  POLDER_FIELDS(box.begin.at, box.end.at, activity, pace, teams)
};

// The report of all those teams together.
LoadReport summary_of(const Grid& grid, std::span<const LoadReport> reports);

// The work in `box`. Where no report tells, it is as dense as their mean.
std::vector<Load> loads_from(const Grid& grid, std::span<const LoadReport> reports,
                             const Box3& box);

// The proportions in which the reporters are to have work.
std::vector<double> shares_from(std::span<const LoadReport> reports);

// A team's pace of late, all its overheads included. It is not saved: a report carries it as an
// observed value.
class PaceMeter {
 public:
  using Seconds = std::chrono::duration<double>;

  // What a team has done from one exchange to the next, for that leg or later ones.
  struct Lap {
    Index stepped_cells = 0;
    Index all_cells = 0;  // with those at rest
    Index cells_in_leg = 0;
    double legs_in_stride = 1;
    Index cells_ahead = 0;  // times steps, of its pyramid, when the exchange came. Or behind
    Seconds busy{};
    Seconds idle{};
  };

  void count(const Lap& lap);
  Pace pace() const { return pace_; }

 private:
  // Sums in which older laps fade.
  struct Average {
    Seconds memory;
    double cells = 0;
    Seconds busy{};

    double speed() const { return cells / busy.count(); }
  };

  bool is_warm_ = false;
  Average recent_{Seconds(0.1)};
  Average lasting_{Seconds(20)};
  Pace pace_;
};

}  // namespace polder::stencil
