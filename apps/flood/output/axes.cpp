#include "output/axes.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

namespace flood {
namespace {

constexpr double kDay = 86400;
constexpr double kShortestByTheClock = 600;

struct TimeUnit {
  double seconds;
  const char* name;
};

TimeUnit time_unit(double duration) {
  if (duration >= 7200) return {3600, "h"};
  return duration >= 300 ? TimeUnit{60, "min"} : TimeUnit{1, "s"};
}

std::vector<Mark> multiples(double low, double high, double step) {
  std::vector<Mark> all;
  for (auto count = std::llround(std::ceil(low / step)); static_cast<double>(count) * step <= high;
       ++count) {
    const double value = static_cast<double>(count) * step;
    all.push_back({value, fmt::format("{:.10g}", value)});
  }
  return all;
}

double seconds_of(Instant instant) {
  return std::chrono::duration<double>(instant.time_since_epoch()).count();
}

}  // namespace

double round_step(double limit) {
  const double power = std::pow(10, std::floor(std::log10(limit)));
  return power * (limit >= 5 * power ? 5 : limit >= 2 * power ? 2 : 1);
}

std::vector<Mark> marks(double low, double high, double gap) {
  return multiples(low, high, round_step(2.5 * gap));
}

std::vector<Mark> time_marks(double from, double until, double gap, std::optional<Instant> start) {
  if (!start || until - from < kShortestByTheClock) {
    const auto [seconds, name] = time_unit(until);
    std::vector<Mark> all = marks(from / seconds, until / seconds, gap / seconds);
    for (Mark& mark : all) mark = {mark.value * seconds, fmt::format("{} {}", mark.label, name)};
    return all;
  }
  constexpr std::array kMinutes{1, 2, 5, 10, 15, 30, 60, 120, 180, 360, 720};
  const auto* const minutes = std::ranges::lower_bound(kMinutes, gap / 60);
  const double step = minutes != kMinutes.end() ? 60.0 * *minutes : kDay * std::ceil(gap / kDay);
  const double origin = seconds_of(*start);
  std::vector<Mark> all = multiples(origin + from, origin + until, step);
  for (Mark& mark : all) {
    const std::tm date = fmt::gmtime(std::lround(mark.value));
    const bool is_midnight = date.tm_hour == 0 && date.tm_min == 0;
    mark = {mark.value - origin,
            is_midnight ? fmt::format("{:%d %b}", date) : fmt::format("{:%H:%M}", date)};
  }
  return all;
}

std::string brief_moment(double time, double until, std::optional<Instant> start) {
  if (start && until >= kShortestByTheClock)
    return fmt::format("{:%d %b %H:%M}", fmt::gmtime(std::lround(seconds_of(*start) + time)));
  const auto [seconds, name] = time_unit(until);
  return fmt::format("{:.10g} {}", std::round(10 * time / seconds) / 10, name);
}

}  // namespace flood
