#include "core/clock.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/scheme.hpp"

namespace flood {
namespace {

// Quotients such as 10 / 0.05 are whole but for this.
constexpr double kRounding = 1e-6;

double whole_parts(double length, double part) {
  return std::max(1.0, std::ceil(length / part - kRounding));
}

// The multiples of `gauge_every` that earlier runs have reported.
double earlier_reports(const Problem& problem) {
  return std::floor(problem.start_time / problem.gauge_every + kRounding);
}

Index steps_to(const Problem& problem, std::size_t report, double from, double longest_step) {
  return static_cast<Index>(whole_parts(report_time(problem, report) - from, longest_step));
}

// A period's end makes all machines wait for each other, so periods grow while the water allows.
constexpr Index kLeastPeriod = 32;
constexpr Index kMostPeriod = 1024;
constexpr Index kPeriodGrowth = 4;
constexpr double kMostRise = 0.2;  // of the pace, that one period should see

// The fastest water needs half as many to cross a cell (journal/flood-forcing.md).
constexpr Index kStepsToCatchUp = 8;

// The shares of the scheme's two limits that a guess aims at, and that a period may use. The cap
// keeps every flow under its limit, so one that comes near is taken to have been held back.
struct Shares {
  double wave;
  double flow;
};
constexpr Shares kAim{0.95, 0.88};
constexpr Shares kAllowed{1, 0.98};

// The steps a second that water needs.
double pace_for(const Problem& problem, const Survey& water, Shares shares) {
  constexpr float kLeastDepth = 0.1F;  // dry ground would allow any step
  constexpr double kMostFroude = 4;    // the equations say nothing of faster water
  const double wave =
      std::sqrt(scheme::kGravity * std::max({water.deepest, kLeastDepth, problem.dry_depth}));
  const double flow = std::min<double>(water.fastest, kMostFroude * wave);
  return std::max(wave / (shares.wave * scheme::kWaveLimit),
                  flow / (shares.flow * scheme::kFlowLimit)) /
         problem.cell_size;
}

}  // namespace

std::size_t report_count(const Problem& problem) {
  if (problem.duration <= problem.start_time) return 1;
  if (problem.gauge_every <= 0) return 2;
  const double parts = whole_parts(problem.duration, problem.gauge_every);
  return 1 + static_cast<std::size_t>(std::max(1.0, parts - earlier_reports(problem)));
}

double report_time(const Problem& problem, std::size_t report) {
  if (report + 1 == report_count(problem)) return problem.duration;
  if (report == 0) return problem.start_time;
  return (earlier_reports(problem) + static_cast<double>(report)) * problem.gauge_every;
}

bool ends_frame(const Problem& problem, const Tick& tick) {
  if (problem.frame_every <= 0) return false;
  if (tick.ends_report && tick.report + 1 == report_count(problem)) return true;
  const auto reached = [&](double time) {
    return std::floor(time / problem.frame_every + kRounding);
  };
  return reached(tick.end()) > reached(tick.start);
}

Index fixed_step_count(const Problem& problem) {
  Index steps = 0;
  for (std::size_t report = 1; report < report_count(problem); ++report) {
    steps += steps_to(problem, report, report_time(problem, report - 1), *problem.time_step);
  }
  return steps;
}

Clock::Clock(const Problem& problem, const Survey& initial)
    : Clock(problem, initial, {problem.start_time}) {}

Clock::Clock(const Problem& problem, const Survey& water, const Moment& from)
    : now_(from),
      longest_step_(problem.time_step.value_or(0)),
      caught_up_to_(from.time),
      reports_(report_count(problem)) {
  if (problem.time_step) return;
  needed_pace_ = pace_for(problem, water, kAim);
  begin_period(needed_pace_, kLeastPeriod);
}

bool Clock::finished(const Problem& problem) const {
  return !awaits_review() && now_.next_report == report_count(problem);
}

bool Clock::awaits_review() const {
  const Index taken = now_.steps - start_.steps;
  return period_steps_ > 0 && taken > 0 && (taken == period_steps_ || now_.next_report == reports_);
}

bool Clock::ends_period() const {
  if (period_steps_ > 0) return awaits_review();
  return now_.steps % kMostPeriod == 0 || now_.next_report == reports_;
}

void Clock::follow(const Problem& problem) {
  reports_ = report_count(problem);
  const double last_due = report_time(problem, now_.next_report - 1);
  if (last_due > now_.time + kRounding * problem.gauge_every) --now_.next_report;
  start_ = now_;
  steps_to_report_ = 0;
}

Tick Clock::next(const Problem& problem) {
  // Equal steps up to the next report, which then falls exactly on the end of one.
  if (steps_to_report_ == 0) {
    steps_to_report_ = steps_to(problem, now_.next_report, now_.time, longest_step_);
  }
  const double due = report_time(problem, now_.next_report);
  const double length = (due - now_.time) / static_cast<double>(steps_to_report_);
  Tick tick{now_.time, length, now_.next_report, --steps_to_report_ == 0};
  if (tick.ends_report) ++now_.next_report;
  now_.time = tick.ends_report ? due : tick.end();
  ++now_.steps;
  longest_taken_ = std::max(longest_taken_, length);
  if (steps_to_report_ % kStepsToCatchUp == 0 || awaits_review()) {
    tick.catches_up_from = std::exchange(caught_up_to_, now_.time);
  }
  return tick;
}

bool Clock::review(const Problem& problem, const Survey& found) {
  const double pace = 1 / longest_taken_;
  const double needed = pace_for(problem, found, kAim);
  if (pace_for(problem, found, kAllowed) > pace) {
    steps_taken_back_ += now_.steps - start_.steps;
    doubted_until_ = now_.time;
    now_ = start_;
    caught_up_to_ = now_.time;
    // An unstable step exaggerates the need, and a flow that is held back hides it.
    begin_period(std::clamp(needed, 1.25 * pace, 2 * pace), period_steps_ / kPeriodGrowth);
    return false;
  }
  // The need is expected to rise by as much in each step as it just has.
  const double rise = std::max(needed - needed_pace_, 0.0) / static_cast<double>(period_steps_);
  Index steps = std::min(kPeriodGrowth * period_steps_, kMostPeriod);
  while (steps > kLeastPeriod && rise * static_cast<double>(steps) > kMostRise * needed) steps /= 2;
  needed_pace_ = needed;
  const double least = now_.time < doubted_until_ ? 1 / longest_step_ : 0;
  begin_period(std::max(needed + rise * static_cast<double>(steps), least), steps);
  return true;
}

void Clock::begin_period(double pace, Index steps) {
  start_ = now_;
  longest_step_ = 1 / pace;
  longest_taken_ = 0;
  period_steps_ = std::max(steps, kLeastPeriod);
  steps_to_report_ = 0;
}

float stable_depth(const Problem& problem, double step) {
  const double wave = scheme::kWaveLimit * problem.cell_size / step;
  return static_cast<float>(wave * wave / scheme::kGravity);
}

void refuse_unstable(const Problem& problem, const Tick& tick, float depth, Index row,
                     Index column) {
  // Water also deepens by moving: a bore doubles at a wall, and a front falls into a ditch.
  const double advice = 1 / pace_for(problem, {.deepest = 2 * depth + 1}, kAim);
  throw InputError(fmt::format(
      "a time step of {:.3g} s is unstable at {:.6g} s, where the water in row {}, column {} is "
      "{:.3g} m deep: set time_step = {:.2g}, or leave it out",
      tick.length, tick.start, row, column, depth, advice));
}

}  // namespace flood
