#include "core/series.hpp"

#include <algorithm>
#include <cstddef>

#include "core/degrees.hpp"

namespace flood {
namespace {

std::size_t first_after(const std::vector<double>& times, double time) {
  return static_cast<std::size_t>(std::ranges::upper_bound(times, time) - times.begin());
}

}  // namespace

void Series::put(double time, double value) {
  const auto kept = std::ranges::lower_bound(times, time) - times.begin();
  times.resize(kept);
  values.resize(kept);
  times.push_back(time);
  values.push_back(value);
}

double Series::at(double time) const {
  const std::size_t next = first_after(times, time);
  if (next == 0) return values.front();
  if (next == times.size() || between == Between::kHeld) return values[next - 1];
  const double share = (time - times[next - 1]) / (times[next] - times[next - 1]);
  const bool turns = between == Between::kTurning;
  const double value = flood::between(values[next - 1], values[next], share, turns);
  return turns && (value < 0 || value > 360) ? value - std::copysign(360, value) : value;
}

double Series::integral(double from, double to) const {
  double total = 0;
  for (std::size_t next = first_after(times, from); from < to; ++next) {
    const double end = next < times.size() ? std::min(times[next], to) : to;
    const double mean = between == Between::kHeld ? at(from) : (at(from) + at(end)) / 2;
    total += mean * (end - from);
    from = end;
  }
  return total;
}

RunningTotal::RunningTotal(const Series& series) : series_(&series) {
  double total = 0;
  double since = 0;
  for (const double time : series.times) {
    total += series.integral(since, time);
    since = std::max(since, time);
    totals_.push_back(total);
  }
}

double RunningTotal::until(double time) const {
  const Accrual last = accrual_at(time);
  return last.total + series_->integral(last.since, time);
}

Accrual RunningTotal::accrual_at(double time) const {
  const std::size_t next = first_after(series_->times, time);
  if (next == 0) return {.rate = series_->values.front()};
  return {std::max(0.0, series_->times[next - 1]), totals_[next - 1], series_->values[next - 1]};
}

}  // namespace flood
