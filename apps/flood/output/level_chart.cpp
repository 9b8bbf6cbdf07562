#include "output/level_chart.hpp"

#include <fmt/format.h>

#include <cmath>

#include "output/axes.hpp"

namespace flood {
namespace {

constexpr double kLeastRange = 0.1;  // m

// The heights that a chart spans.
std::pair<double, double> range_of(const GaugeLevels& levels, std::optional<double> warning_level) {
  std::vector<double> all = levels.levels;
  for (const std::vector<double>& member : levels.members)
    all.insert(all.end(), member.begin(), member.end());
  if (warning_level) all.push_back(*warning_level);
  const auto [low, high] = std::ranges::minmax(all);
  const double margin = std::max(0.06 * (high - low), (kLeastRange - (high - low)) / 2);
  return {low - margin, high + margin};
}

std::string peak_of(const GaugeLevels& levels, const Scenario& scenario) {
  if (levels.stays_dry) return "stays dry";
  if (!levels.members.empty()) {
    std::vector<double> peaks(levels.members.size());
    std::ranges::transform(levels.members, peaks.begin(), std::ranges::max);
    return fmt::format("peaks at {:.2f} to {:.2f} m", std::ranges::min(peaks),
                       std::ranges::max(peaks));
  }
  const auto peak = std::ranges::max_element(levels.levels);
  return fmt::format("{:.2f} m at {}", *peak,
                     brief_moment(levels.times[peak - levels.levels.begin()], levels.times.back(),
                                  scenario.start));
}

}  // namespace

void draw_level_chart(Canvas& canvas, const Frame& frame, const Scenario& scenario,
                      std::size_t gauge, const GaugeLevels& levels, const Colour& colour) {
  const Frame plot{frame.left, frame.top + 50, frame.width, frame.height - 80};
  const auto stated = scenario.warning_levels.find(gauge);
  const std::optional<double> warning_level =
      stated != scenario.warning_levels.end() ? std::optional(stated->second) : std::nullopt;
  const std::pair<double, double> range = range_of(levels, warning_level);
  const double from = levels.times.front();
  const double until = levels.times.back();
  const auto at = [&](double time, double level) {
    return Point{
        plot.left + plot.width * (time - from) / (until - from),
        plot.bottom() - plot.height * (level - range.first) / (range.second - range.first)};
  };
  const auto trace = [&](const std::vector<double>& values, const Colour& ink, double width) {
    std::vector<Point> points(values.size());
    std::ranges::transform(levels.times, values, points.begin(), at);
    canvas.line(points, ink, width);
  };

  canvas.dot({frame.left + 6, frame.top + 11}, colour);
  canvas.text({frame.left + 20, frame.top + 16}, scenario.problem.gauges[gauge].name,
              {.size = 15, .colour = kInk, .bold = true});
  canvas.text({frame.left, frame.top + 38}, peak_of(levels, scenario));
  for (const auto& [level, label] :
       marks(range.first, range.second, (range.second - range.first) / 6)) {
    const double y = std::round(at(from, level).y);
    canvas.fill({plot.left, y, plot.width, 1}, kPaper.towards(kFaintInk, 0.22));
    canvas.text({plot.left - 8, y + 5}, label, {.size = 13, .anchor = 1});
  }
  for (const auto& [time, label] :
       time_marks(from, until, (until - from) * 60 / plot.width, scenario.start)) {
    canvas.fill({std::round(at(time, 0).x), plot.bottom(), 1, 5}, kFaintInk);
    canvas.text({at(time, 0).x, plot.bottom() + 21}, label, {.size = 13, .anchor = 0.5});
  }
  canvas.fill({plot.left, plot.bottom(), plot.width, 1}, kFaintInk);
  for (const std::vector<double>& member : levels.members)
    trace(member, colour.towards(kPaper, 0.6), 1);
  trace(levels.levels, colour, 2.5);
  if (!warning_level) return;
  const double y = std::round(at(from, *warning_level).y);
  canvas.fill({plot.left, y, plot.width, 1}, kAlarm);
  canvas.text({plot.left + 2, y + 4}, "warning", {.size = 12, .colour = kAlarm, .halo = true});
}

}  // namespace flood
