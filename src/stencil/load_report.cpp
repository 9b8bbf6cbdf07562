// journal/stencil-running-ahead.md has the measurements behind the constants.
#include "stencil/load_report.hpp"

#include <cmath>
#include <utility>

namespace polder::stencil {
namespace {

constexpr Index kParts = std::tuple_size_v<decltype(Activity::parts)>;
constexpr double kFull = std::numeric_limits<std::uint8_t>::max();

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

// Of the teams that could tell theirs.
Pace mean_pace(std::span<const LoadReport> reports) {
  Pace sum;
  float teams = 0;
  for (const LoadReport& report : reports) {
    const auto& [speed, lead, lasting] = report.pace;
    if (speed == 0) continue;
    ++teams;
    sum = {sum.speed + speed, sum.lead + lead, sum.lasting + lasting};
  }
  return teams > 0 ? Pace{sum.speed / teams, sum.lead / teams, sum.lasting / teams} : Pace{};
}

}  // namespace

std::vector<Box3> parts_of(const Grid& grid, const Box3& box) {
  std::vector<Box3> parts;
  for (Index number = 0; number < kParts; ++number) parts.push_back(part_of(grid, box, number));
  return parts;
}

Activity activity_by(const Grid& grid, const Box3& box,
                     const std::function<double(const Box3& part)>& work_of_a_cell) {
  std::array<double, kParts> works{};
  for (Index number = 0; number < kParts; ++number) {
    const Box3 part = part_of(grid, box, number);
    works.at(number) = part.empty() ? 1 : work_of_a_cell(part);
  }
  const double dearest = std::max(1.0, std::ranges::max(works));
  Activity activity{.dearest = static_cast<float>(dearest)};
  std::ranges::transform(works, activity.parts.begin(), [&](double work) {
    return static_cast<std::uint8_t>(std::lround(work / dearest * kFull));
  });
  return activity;
}

std::vector<Load> loads_of(const Grid& grid, const LoadReport& report) {
  const auto& [parts, dearest] = report.activity;
  const bool is_even = std::ranges::count(parts, parts[0]) == kParts;
  std::vector<Load> loads;
  for (Index number = 0; number < (is_even ? 1 : kParts); ++number) {
    const Box3 box = is_even ? report.box : part_of(grid, report.box, number);
    const double work = parts.at(number) / kFull * dearest;
    if (!box.empty()) loads.push_back({box, std::lerp(kWeightAtRest, 1.0, work)});
  }
  return loads;
}

void to_one_unit(const Grid& grid, std::span<LoadReport> reports) {
  double work = 0;
  double seconds = 0;
  for (const LoadReport& report : reports) {
    const double timed = report.unit > 0 ? work_of(loads_of(grid, report)) : 0;
    work += timed;
    seconds += timed * report.unit;
  }
  for (LoadReport& report : reports) {
    const double unit = std::exchange(report.unit, 0);
    if (unit > 0 && seconds > 0)
      report.activity.dearest *= static_cast<float>(unit * work / seconds);
  }
}

std::vector<Load> loads_from(const Grid& grid, std::span<const LoadReport> reports,
                             const Box3& box) {
  std::vector<Load> loads;
  std::vector<Box3> known;
  double cells = 0;
  for (const LoadReport& report : reports) {
    std::ranges::copy(loads_of(grid, report), std::back_inserter(loads));
    cells += static_cast<double>(known.emplace_back(report.box).size());
  }
  const double usual = cells > 0 ? work_of(loads) / cells : 1;
  for (const Box3& unknown : difference({&box, 1}, known)) loads.push_back({unknown, usual});
  return loads;
}

std::vector<double> shares_from(std::span<const LoadReport> reports) {
  const Pace usual = mean_pace(reports);
  std::vector<double> shares;
  for (const LoadReport& report : reports) {
    double share = 1;
    if (const Pace& pace = report.pace; pace.speed > 0) {
      share *= std::clamp<double>(pace.speed / usual.speed, kLeastSpeed, kMostSpeed);
      share *= 1 + std::clamp(kGainForLead * (pace.lead - usual.lead), -kMostGain, kMostGain);
    }
    shares.push_back(share);
  }
  return shares;
}

std::vector<double> lasting_shares_from(std::span<const LoadReport> reports) {
  const double usual = mean_pace(reports).lasting;
  std::vector<double> shares;
  for (const LoadReport& report : reports) {
    const double speed = report.pace.lasting;
    shares.push_back(speed > 0 ? std::clamp(speed / usual, kLeastSpeed, kMostSpeed) : 1);
  }
  return shares;
}

void PaceMeter::count(const Lap& lap) {
  // The first steps mostly wait for memory that was never used.
  if (lap.all_cells <= 0 || lap.cells_in_leg == 0 || !std::exchange(is_warm_, true)) return;
  if (is_timed_ != lap.timed_work.has_value()) *this = {};
  is_warm_ = true;
  is_timed_ = lap.timed_work.has_value();
  const auto stepped = static_cast<double>(lap.stepped_cells);
  const double all = std::max(stepped, static_cast<double>(lap.all_cells));
  // The time of a team whose cells nearly all rest says little about its speed.
  if (stepped < kWeightAtRest * all || lap.timed_work == Seconds{}) {
    pace_ = {};
    return;
  }
  // A cell at rest counts as it does when the work is shared out, whatever it has really cost.
  const double cells = is_timed_ ? lap.timed_work->count() : std::lerp(stepped, all, kWeightAtRest);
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
  pace_ = {static_cast<float>(speed), static_cast<float>(lead),
           static_cast<float>(lasting_.speed())};
}

}  // namespace polder::stencil
