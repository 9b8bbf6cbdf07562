#include "cluster/migration/format_1/old_clock.hpp"

#include <algorithm>
#include <cmath>

namespace flood::migration::format_1 {
namespace {

constexpr double kGravity = 9.81;

double greatest(const Series& series, double from, double to) {
  double found = std::max(series.at(from), series.at(to));
  for (std::size_t row = 0; row < series.times.size() && series.times[row] < to; ++row) {
    if (series.times[row] > from) found = std::max(found, series.values[row]);
  }
  return found;
}

double stable_step(const Problem& problem, double depth) {
  return 0.5 * problem.cell_size / std::sqrt(kGravity * depth);
}

// The most that inflows and rain, as strong as in [from, to], can deepen a cell in `seconds`.
double greatest_rise(const Problem& problem, double from, double to, double seconds) {
  const double whole_area =
      static_cast<double>(problem.grid().size()) * problem.cell_size * problem.cell_size;
  double rise = 0;
  for (const Inflow& inflow : problem.inflows) {
    const double discharge = greatest(inflow.discharge, from, to);
    const double area = area_of(inflow, problem);
    const double root =
        std::sqrt(std::sqrt(std::max(discharge * discharge / (kGravity * area), 1.0)));
    const double spilling = 8 + 3 * root * std::sqrt(root);
    rise = std::max(
        rise, std::min(discharge * seconds / area, spilling + discharge * seconds / whole_area));
  }
  for (const Rain& rain : problem.rains) rise += 100 * greatest(rain.rate, from, to) * seconds;
  return rise;
}

double cautious_step(const Problem& problem, const OldClock& clock) {
  const double depth = 2 * clock.deepest + 1;
  double safe = 0;
  double unsafe = stable_step(problem, depth);
  const double from = clock.time - OldClock::kPeriod * clock.longest_step;
  const double to = clock.time + OldClock::kPeriod * unsafe;
  for (int halving = 0; halving < 40; ++halving) {
    const double step = (safe + unsafe) / 2;
    const double rise = greatest_rise(problem, from, to, 2 * OldClock::kPeriod * step);
    (step <= stable_step(problem, depth + rise) ? safe : unsafe) = step;
  }
  return safe;
}

}  // namespace

Tick OldClock::next(const Problem& problem) {
  if (!problem.time_step && starts_period()) {
    longest_step = cautious_step(problem, *this);
    steps_to_report = 0;
  }
  const double due = report_time(problem, next_report);
  if (steps_to_report == 0) {
    steps_to_report =
        static_cast<Index>(std::max(1.0, std::ceil((due - time) / longest_step - 1e-6)));
  }
  const double length = (due - time) / static_cast<double>(steps_to_report);
  const Tick tick{time, length, next_report, --steps_to_report == 0};
  if (tick.ends_report) ++next_report;
  time = tick.ends_report ? due : tick.end();
  ++steps;
  return tick;
}

std::vector<Tick> OldClock::epoch(const Problem& problem, Index most_steps) const {
  std::vector<Tick> ticks;
  OldClock clock = *this;
  while (clock.next_report < report_count(problem) && std::ssize(ticks) < most_steps) {
    ticks.push_back(clock.next(problem));
    if ((!problem.time_step && clock.starts_period()) || ends_frame(problem, ticks.back())) break;
  }
  return ticks;
}

}  // namespace flood::migration::format_1
