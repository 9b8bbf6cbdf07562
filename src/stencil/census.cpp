#include "stencil/census.hpp"

#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

namespace polder::stencil {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMostRadix = 8;

// Shorter legs are timed too roughly to be worth a census each.
constexpr Seconds kShortestPeriod{0.2};

// A cell at rest costs next to nothing, but this keeps a team's memory within reason.
constexpr double kWeightAtRest = 1.0 / 32;

// A team gets this much of the usual team's work, whatever it reports.
constexpr double kLeastShare = 0.25;
constexpr double kMostShare = 2;

constexpr double kFull = std::numeric_limits<std::uint8_t>::max();

Box3 part_of(const Grid& grid, const Box3& box, Index number) {
  const Index across = grid.first_axis == 0 ? 4 : 8;
  Box3 part = box;
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis, number /= across) {
    part.begin[axis] = box.begin[axis] + box.extent(axis) * (number % across) / across;
    part.end[axis] = box.begin[axis] + box.extent(axis) * (number % across + 1) / across;
  }
  return part;
}

void add_loads(const Grid& grid, const Report& report, std::vector<Load>& loads) {
  const auto weight = [&](Index part) {
    return kWeightAtRest + (1 - kWeightAtRest) * report.moving.at(part) / kFull;
  };
  if (report.box.empty()) return;
  if (std::ranges::count(report.moving, report.moving[0]) == Report::kParts) {
    return loads.push_back({report.box, weight(0)});
  }
  for (Index part = 0; part < Report::kParts; ++part) {
    const Box3 box = part_of(grid, report.box, part);
    if (!box.empty()) loads.push_back({box, weight(part)});
  }
}

std::vector<std::size_t> strides_by(std::size_t radix, std::size_t teams) {
  std::vector<std::size_t> strides;
  for (std::size_t stride = 1; stride < teams; stride *= radix) strides.push_back(stride);
  return strides;
}

void fill_in_and_bound(std::vector<double>& speeds) {
  std::vector<double> known;
  std::ranges::copy_if(speeds, std::back_inserter(known), [](double speed) { return speed > 0; });
  std::ranges::sort(known);
  const double usual = known.empty() ? 1 : known[known.size() / 2];
  for (double& speed : speeds) {
    speed = speed > 0 ? std::clamp(speed / usual, kLeastShare, kMostShare) : 1;
  }
}

}  // namespace

Report make_report(const Grid& grid, const Box3& box, const Onsets& onsets, double speed) {
  Report report{box};
  for (Index part = 0; part < Report::kParts; ++part) {
    const double share = onsets.moving_share(part_of(grid, box, part));
    report.moving.at(part) = static_cast<std::uint8_t>(std::lround(share * kFull));
  }
  // The time of a team whose cells nearly all rest says little about its speed.
  if (onsets.moving_share(box) >= kWeightAtRest) report.speed = speed;
  return report;
}

void SpeedMeter::count(Index stepped_cells, Index all_cells, Seconds busy) {
  // The first steps mostly wait for memory that was never used.
  if (stepped_cells == 0 || !std::exchange(is_warm_, true)) return;
  const double cells =
      static_cast<double>(stepped_cells) +
      kWeightAtRest * static_cast<double>(std::max<Index>(all_cells - stepped_cells, 0));
  for (Average* average : {&recent_, &lasting_}) {
    const double kept = std::exp(-busy / average->memory);
    average->cells = average->cells * kept + cells;
    average->busy = average->busy * kept + busy;
  }
}

// Too much work for one team holds up all, while too little costs only its own share.
double SpeedMeter::speed() const { return std::min(lasting_.speed(), recent_.speed()); }

Census::Census(const Grid& grid, std::size_t teams, std::size_t own, Seconds leg_time)
    : grid_(grid), teams_(teams), own_(own) {
  while (strides_by(radix_, teams).size() > strides_by(kMostRadix, teams).size()) ++radix_;
  strides_ = strides_by(radix_, teams);
  period_ =
      std::max(std::ssize(strides_), static_cast<Index>(std::ceil(kShortestPeriod / leg_time)));
}

Index Census::legs_to_act(std::size_t teams) {
  return teams == 1 ? 0 : std::ssize(strides_by(kMostRadix, teams)) + 1;
}

void Census::begin_if_due(const std::function<Report()>& own_report) {
  if (progress_.exchanges >= period_) progress_.exchanges = 0;
  if (progress_.exchanges == 0 && teams_ > 1) progress_.reports = {own_report()};
}

void Census::aim_if_complete(Cuts& cuts) const {
  if (teams_ == 1 || progress_.exchanges != std::ssize(strides_)) return;
  std::vector<Load> loads;
  std::vector<double> speeds;
  for (std::size_t team = 0; team < teams_; ++team) {
    const Report& report = progress_.reports.at((own_ + teams_ - team) % teams_);
    add_loads(grid_, report, loads);
    speeds.push_back(report.speed);
  }
  fill_in_and_bound(speeds);
  cuts.aim(std::move(loads), speeds);
}

std::size_t Census::reports_over(std::size_t from, std::size_t to) const {
  if (progress_.exchanges >= std::ssize(strides_)) return 0;
  const std::size_t stride = strides_[progress_.exchanges];
  const std::size_t distance = (to + teams_ - from) % teams_;
  if (distance == 0 || distance % stride != 0 || distance / stride >= radix_) return 0;
  return std::min(stride, teams_ - distance);
}

core::Bytes Census::reports_for(std::size_t team) const {
  return std::as_bytes(std::span(progress_.reports).first(reports_over(own_, team)));
}

std::size_t Census::bytes_from(std::size_t team) const {
  return reports_over(team, own_) * sizeof(Report);
}

void Census::receive(std::size_t team, core::Bytes reports) {
  if (reports.empty()) return;
  const std::size_t distance = (own_ + teams_ - team) % teams_;
  const std::size_t end = distance + reports.size() / sizeof(Report);
  if (progress_.reports.size() < end) progress_.reports.resize(end);
  core::copy_bytes(reports,
                   std::as_writable_bytes(std::span(progress_.reports).subspan(distance)).data());
}

}  // namespace polder::stencil
