// journal/stencil-running-ahead.md has the measurements behind the constants.
#include "stencil/load_report.hpp"

#include <cmath>
#include <utility>

namespace polder::stencil {
namespace {

constexpr Index kParts = std::tuple_size_v<Activity>;
constexpr double kFull = std::numeric_limits<Activity::value_type>::max();

// A cell at rest costs next to nothing, but this keeps a team's memory within reason.
constexpr double kWeightAtRest = 1.0 / 32;

// A team counts as this fast beside the usual one, whatever it reports.
constexpr double kLeastSpeed = 0.25;
constexpr double kMostSpeed = 2;

// A team that is a leg ahead of the others gets this much more work, up to a limit.
constexpr double kGainForLead = 0.045;
constexpr double kMostGain = 0.3;

constexpr PaceMeter::Seconds kLongestRecent{1.5};

Box3 part_of(const Grid& grid, const Box3& box, Index number) {
  const Index across = grid.first_axis == 0 ? 4 : 8;
  Box3 part = box;
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis, number /= across) {
    part.begin[axis] = box.begin[axis] + box.extent(axis) * (number % across) / across;
    part.end[axis] = box.begin[axis] + box.extent(axis) * (number % across + 1) / across;
  }
  return part;
}

Activity activity_by(const Grid& grid, const Box3& box, auto moving_share) {
  Activity activity{};
  for (Index part = 0; part < kParts; ++part) {
    const double share = moving_share(part_of(grid, box, part));
    activity.at(part) = static_cast<std::uint8_t>(std::lround(share * kFull));
  }
  return activity;
}

// Each weighs the share of its cells that are stepped.
std::vector<Load> moving_parts(const Grid& grid, std::span<const LoadReport> reports) {
  std::vector<Load> parts;
  for (const LoadReport& report : reports) {
    const bool is_even = std::ranges::count(report.activity, report.activity[0]) == kParts;
    for (Index part = 0; part < (is_even ? 1 : kParts); ++part) {
      const Box3 box = is_even ? report.box : part_of(grid, report.box, part);
      if (!box.empty()) parts.push_back({box, report.activity.at(part) / kFull});
    }
  }
  return parts;
}

double mean_weight(std::span<const Load> loads, const Box3& box) {
  double cells = 0;
  double weight = 0;
  for (const Load& load : loads) {
    const auto common = static_cast<double>(overlap(load.box, box).size());
    cells += common;
    weight += common * load.weight;
  }
  return cells > 0 ? weight / cells : 1;
}

// Of the teams that could tell theirs.
Pace mean_pace(std::span<const LoadReport> reports) {
  Pace sum;
  float teams = 0;
  for (const LoadReport& report : reports) {
    if (report.pace.speed == 0) continue;
    const auto count = static_cast<float>(report.teams);
    teams += count;
    sum = {sum.speed + count * report.pace.speed, sum.lead + count * report.pace.lead};
  }
  return teams > 0 ? Pace{sum.speed / teams, sum.lead / teams} : Pace{};
}

}  // namespace

Activity activity_in(const Grid& grid, const Box3& box, const FirstActiveSteps& first_steps) {
  return activity_by(grid, box, [&](const Box3& part) { return first_steps.moving_share(part); });
}

LoadReport summary_of(const Grid& grid, std::span<const LoadReport> reports) {
  LoadReport summary{.pace = mean_pace(reports), .teams = 0};
  for (const LoadReport& report : reports) {
    summary.box = hull(summary.box, report.box);
    summary.teams += report.teams;
  }
  const std::vector<Load> parts = moving_parts(grid, reports);
  summary.activity =
      activity_by(grid, summary.box, [&](const Box3& part) { return mean_weight(parts, part); });
  return summary;
}

std::vector<Load> loads_from(const Grid& grid, std::span<const LoadReport> reports,
                             const Box3& box) {
  std::vector<Load> loads = moving_parts(grid, reports);
  const double usual = mean_weight(loads, grid.bounds);
  std::vector<Box3> known;
  for (const LoadReport& report : reports) known.push_back(report.box);
  for (const Box3& unknown : difference({&box, 1}, known)) loads.push_back({unknown, usual});
  for (Load& load : loads) load.weight = std::lerp(kWeightAtRest, 1.0, load.weight);
  return loads;
}

std::vector<double> shares_from(std::span<const LoadReport> reports) {
  const Pace usual = mean_pace(reports);
  std::vector<double> shares;
  for (const LoadReport& report : reports) {
    double share = report.teams;
    if (const auto& [speed, lead] = report.pace; speed > 0) {
      share *= std::clamp<double>(speed / usual.speed, kLeastSpeed, kMostSpeed);
      share *= 1 + std::clamp(kGainForLead * (lead - usual.lead), -kMostGain, kMostGain);
    }
    shares.push_back(share);
  }
  return shares;
}

void PaceMeter::count(const Lap& lap) {
  // The first steps mostly wait for memory that was never used.
  if (lap.all_cells <= 0 || lap.cells_in_leg == 0 || !std::exchange(is_warm_, true)) return;
  const auto stepped = static_cast<double>(lap.stepped_cells);
  const double all = std::max(stepped, static_cast<double>(lap.all_cells));
  // The time of a team whose cells nearly all rest says little about its speed.
  if (stepped < kWeightAtRest * all) {
    pace_ = {};
    return;
  }
  // A cell at rest counts as it does when the work is shared out, whatever it has really cost.
  const double cells = std::lerp(stepped, all, kWeightAtRest);
  for (Average* average : {&recent_, &lasting_}) {
    const double kept = std::exp(-lap.busy / average->memory);
    average->cells = average->cells * kept + cells;
    average->busy = average->busy * kept + lap.busy;
  }
  // Too much work for one team holds up all, while too little costs only its own share.
  const double speed = std::min(lasting_.speed(), recent_.speed());
  const Seconds leg_time(static_cast<double>(lap.cells_in_leg) * cells / all / speed);
  const double lead = static_cast<double>(lap.cells_ahead) / static_cast<double>(lap.cells_in_leg) +
                      std::min(1.0, lap.idle / leg_time);
  // A move costs bytes, so a team with a large box, and so much slack, follows its speed more
  // calmly.
  recent_.memory = std::min(kLongestRecent, leg_time * lap.legs_in_stride / 2);
  pace_ = {static_cast<float>(speed), static_cast<float>(lead)};
}

}  // namespace polder::stencil
