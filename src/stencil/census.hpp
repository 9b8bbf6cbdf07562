// How every team learns each other's speed and work, with no barrier. The reports spread in a few
// stages, each of which rides on one exchange: a team passes all that it has to a few
// others, further away at each stage (Bruck's all-gather).
#pragma once

#include <chrono>
#include <functional>

#include "polder/core.hpp"
#include "stencil/cuts.hpp"
#include "stencil/onsets.hpp"

namespace polder::stencil {

struct Report {
  static constexpr Index kParts = 64;

  Box3 box;
  double speed = 0;                           // cells a second, or 0 if it had too few to tell
  std::array<std::uint8_t, kParts> moving{};  // how much of each part of the box is stepped
  POLDER_FIELDS(box.begin.at, box.end.at, speed, moving)
};
static_assert(sizeof(Report) == sizeof(Box3) + sizeof(double) + Report::kParts,
              "it travels as bytes");

Report make_report(const Grid& grid, const Box3& box, const Onsets& onsets, double speed);

// A team's speed of late, all its overheads included. It is not saved: a report carries it as an
// observed value.
class SpeedMeter {
 public:
  // A cell at rest counts as it does when the work is shared out, whatever it has really cost.
  void count(Index stepped_cells, Index all_cells, std::chrono::duration<double> busy);
  double speed() const;

 private:
  // Sums in which older legs fade.
  struct Average {
    std::chrono::duration<double> memory;
    double cells = 0;
    std::chrono::duration<double> busy{};

    double speed() const { return cells > 0 ? cells / busy.count() : 0; }
  };

  bool is_warm_ = false;
  Average recent_{std::chrono::milliseconds(250)};
  Average lasting_{std::chrono::seconds(20)};
};

class Census {
 public:
  // What a save holds.
  struct Progress {
    Index exchanges = 0;          // since this census began
    std::vector<Report> reports;  // this team's, and then those of the teams before it in turn
    POLDER_FIELDS(exchanges, reports)
  };

  Census(const Grid& grid, std::size_t teams, std::size_t own,
         std::chrono::duration<double> leg_time);

  // Both come before each exchange, in this order.
  void aim_if_complete(Cuts& cuts) const;
  void begin_if_due(const std::function<Report()>& own_report);

  // The reports that this exchange takes to a team, and the bytes of those that it brings from one.
  core::Bytes reports_for(std::size_t team) const;
  std::size_t bytes_from(std::size_t team) const;
  void receive(std::size_t team, core::Bytes reports);
  void end_exchange() { ++progress_.exchanges; }

  // From a report until the cuts follow it.
  static Index legs_to_act(std::size_t teams);

  Progress& progress() { return progress_; }

 private:
  std::size_t reports_over(std::size_t from, std::size_t to) const;

  Grid grid_;
  std::size_t teams_;
  std::size_t own_;
  std::vector<std::size_t> strides_;  // by stage
  std::size_t radix_ = 2;
  Index period_;  // in exchanges
  Progress progress_;
};

}  // namespace polder::stencil
