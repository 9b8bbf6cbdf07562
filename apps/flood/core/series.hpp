#pragma once

#include <optional>
#include <vector>

namespace flood {

// A quantity over time in seconds. It keeps its first value before the first time, and its last
// value after the last.
struct Series {
  enum class Between { kLinear, kHeld, kTurning /* in degrees, the shorter way round */ };

  std::vector<double> times;  // at least one, and strictly rising
  std::vector<double> values;
  Between between = Between::kLinear;
  std::optional<std::size_t> feed;  // of its problem, if a run may take newer rows from one

  static Series constant(double value) { return {{0}, {value}}; }

  void put(double time, double value);  // in place of the rows from that time on

  double at(double time) const;
  double integral(double from, double to) const;
};

// A total that grows at a steady rate.
struct Accrual {
  double since = 0;
  double total = 0;  // by then
  double rate = 0;

  double until(double time) const { return total + rate * (time - since); }
};

// A series' integral from time 0. The series must outlive it.
class RunningTotal {
 public:
  explicit RunningTotal(const Series& series);

  double until(double time) const;
  Accrual accrual_at(double time) const;  // up to the series' next time, if its values are held

 private:
  const Series* series_;
  std::vector<double> totals_;  // up to each of its times
};

}  // namespace flood
