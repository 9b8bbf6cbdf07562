// What a team tells of its speed and its work.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "stencil/cuts.hpp"

namespace polder::stencil {

// The work that a cell takes in each part of a box, beyond what it takes at rest.
struct Activity {
  std::array<std::uint8_t, 64> parts{};  // 255 stands for the next
  float dearest = 1;                     // an ordinary cell that moves is 1
  POLDER_FIELDS(parts, dearest)
};

std::vector<Box3> parts_of(const Grid& grid, const Box3& box);  // some may be empty
Activity activity_by(const Grid& grid, const Box3& box,
                     const std::function<double(const Box3& part)>& work_of_a_cell);

struct Pace {
  float speed = 0;    // ordinary cells a second, or timed work, or 0 if there was too little
  float lead = 0;     // how many legs ahead of the exchanges it is
  float lasting = 0;  // its speed over a longer time
  POLDER_FIELDS(speed, lead, lasting)
};

struct LoadReport {
  Box3 box;
  Activity activity;
  Pace pace;
  float unit = 0;  // if the activity was timed, the CPU seconds for which its 1 stands. Not saved
  POLDER_FIELDS(box.begin.at, box.end.at, activity, pace)
};

// Brings the timed ones to their mean unit, which the others are taken to have.
void to_one_unit(const Grid& grid, std::span<LoadReport> reports);

std::vector<Load> loads_of(const Grid& grid, const LoadReport& report);

// The work in `box`. Where no report tells, it is as dense as their mean.
std::vector<Load> loads_from(const Grid& grid, std::span<const LoadReport> reports,
                             const Box3& box);

// The proportions in which the reporters are to have work: in the next legs, or for long.
std::vector<double> shares_from(std::span<const LoadReport> reports);
std::vector<double> lasting_shares_from(std::span<const LoadReport> reports);

// A team's pace of late, all its overheads included. It is not saved: a report carries it as an
// observed value.
class PaceMeter {
 public:
  using Seconds = std::chrono::duration<double>;

  // What a team has done from one exchange to the next, for that leg or later ones.
  struct Lap {
    Index stepped_cells = 0;
    Index all_cells = 0;                // with those at rest
    std::optional<Seconds> timed_work;  // the CPU time of the stepped ones, if costs are timed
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
  bool is_timed_ = false;
  Average recent_{Seconds(0.1)};
  Average lasting_{Seconds(20)};
  Pace pace_;
};

}  // namespace polder::stencil
