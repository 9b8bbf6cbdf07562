#include "cluster/migration/format_2/old_clock.hpp"

#include <cmath>

namespace flood::migration::format_2 {
namespace {

constexpr double kRounding = 1e-6;
constexpr double kWaveLimit = 0.68;
constexpr double kFlowLimit = 0.25;
constexpr Index kFirstPeriod = 32;
constexpr Index kGivenPeriod = 1024;

double whole_parts(double length, double part) {
  return std::max(1.0, std::ceil(length / part - kRounding));
}

double wave_speed(const Problem& problem, double deepest) {
  return std::sqrt(9.81 * std::max<double>({deepest, 0.1F, problem.dry_depth}));
}

}  // namespace

OldClock::OldClock(const Problem& problem, float deepest)
    : now_{problem.start_time},
      start_(now_),
      longest_step_(problem.time_step.value_or(
          1 / (wave_speed(problem, deepest) / (0.95 * kWaveLimit) / problem.cell_size))),
      period_steps_(problem.time_step ? 0 : kFirstPeriod),
      reports_(report_count(problem)) {}

bool OldClock::awaits_review() const {
  const Index taken = now_.steps - start_.steps;
  return period_steps_ > 0 && taken > 0 && (taken == period_steps_ || now_.next_report == reports_);
}

Tick OldClock::next(const Problem& problem, const Release& release) {
  const double due = report_time(problem, now_.next_report);
  Tick tick;
  if (problem.time_step && !release.is_0_2) {
    tick = next_given(problem);
  } else {
    const double rest = due - now_.time;
    if (steps_to_report_ == 0)
      steps_to_report_ = static_cast<Index>(whole_parts(rest, longest_step_));
    const double length = rest / static_cast<double>(steps_to_report_);
    tick = {now_.time, length, now_.next_report, --steps_to_report_ == 0};
  }
  now_ = {tick.ends_report ? due : tick.end(), now_.steps + 1, now_.next_report + tick.ends_report};
  longest_taken_ = std::max(longest_taken_, tick.length);
  return tick;
}

// In 0.3.0 only the run's last step was shorter than those before it.
Tick OldClock::next_given(const Problem& problem) const {
  const double step = *problem.time_step;
  const double due = report_time(problem, now_.next_report);
  double length = 0;
  if (problem.gauge_every <= 0) {
    const double taken = std::floor((now_.time - problem.start_time) / step + kRounding);
    length = problem.start_time + (taken + 1) * step - now_.time;
  } else {
    const double earlier = std::floor(problem.start_time / problem.gauge_every + kRounding);
    const double whole = (earlier + static_cast<double>(now_.next_report)) * problem.gauge_every;
    const double rest = std::max(whole, due) - now_.time;
    length = rest / whole_parts(rest, step);
  }
  const bool ends_report = whole_parts(due - now_.time, length) == 1;
  return {now_.time, ends_report ? due - now_.time : length, now_.next_report, ends_report};
}

bool OldClock::ends_period(const Problem& problem, const Release& release) const {
  if (period_steps_ > 0) return awaits_review();
  if (now_.steps % kGivenPeriod == 0 || now_.next_report == reports_) return true;
  return release.pauses_before_last && now_.next_report + 1 == reports_ &&
         next_given(problem).ends_report;
}

bool OldClock::take_stretch(const Problem& problem, const Release& release) {
  while (!ends_frame(problem, next(problem, release))) {
    if (ends_period(problem, release)) return false;
  }
  return true;
}

bool OldClock::stands(const Problem& problem, const Release& release, double deepest,
                      double fastest) const {
  const double wave = wave_speed(problem, deepest);
  const double flow =
      release.is_0_2 ? std::min(fastest, 4 * wave) / (0.98 * kFlowLimit) : fastest / kFlowLimit;
  return std::max(wave / kWaveLimit, flow) / problem.cell_size <= 1 / longest_taken_;
}

}  // namespace flood::migration::format_2
