#include "input/estimate.hpp"

#include "core/clock.hpp"
#include "core/rehearsal.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

using Span = Rehearsal::Span;

std::string with_commas(Index number) { return fmt::format("{}", fmt::group_digits(number)); }

// To two digits.
std::string about(double number) {
  const double unit = std::pow(10, std::floor(std::log10(std::max(number, 10.0))) - 1);
  return with_commas(std::llround(std::round(number / unit) * unit));
}

std::string bytes_text(double bytes) {
  return bytes < 1e10 ? about(std::ceil(bytes / 1e6)) + " MB" : about(bytes / 1e9) + " GB";
}

std::string memory_line(const Problem& problem) {
  constexpr int kSavedCopies = 4;  // a machine's own and its partner's, the last and the next
  const int records = 2 + (problem.hazard != Hazard::kNone ? 2 : 0) + problem.records.peak_time +
                      problem.records.time_flooded;
  const int constants =
      1 + !!problem.manning_field + !!problem.infiltration_field + has_masks(problem);
  const int state = static_cast<int>(Water::kPlaneCount) + records;
  const int kept = problem.time_step ? 0 : state;  // to take a period back
  const int held = state + static_cast<int>(Water::kPlaneCount) + constants + kept;
  const auto plane = static_cast<double>(problem.grid().size() * sizeof(float));
  return fmt::format(
      "memory  {} for the cells if all are wet, and {} with the saves of `polder run`, on all "
      "machines together\n",
      bytes_text(plane * held), bytes_text(plane * (held + kSavedCopies * (state + kept))));
}

std::string place_of(const Span& span, const Scenario& scenario) {
  const Placement& map = scenario.placement;
  return fmt::format("water {:.3g} m deep at x = {:.10g}, y = {:.10g}", span.depth,
                     map.x(static_cast<double>(span.column) + 0.5),
                     map.y(static_cast<double>(span.row) + 0.5));
}

// The depth beyond which water takes short steps of its own, as the clock will find it.
std::optional<float> common_depth(const Problem& problem, const Census& census, const Span& start) {
  if (problem.time_step) return std::nullopt;
  const scheme::DeepWater deep =
      Clock::from(problem, {{start.speed}, census.depths}, {problem.start_time})
          .deep_water(problem);
  return deep.short_steps > 0 ? std::optional(deep.common_depth) : std::nullopt;
}

std::string step_lines(const Scenario& scenario, std::span<const Span> spans,
                       std::optional<float> common) {
  const Problem& problem = scenario.problem;
  const double length = problem.duration - problem.start_time;
  const double each = length / static_cast<double>(spans.size());
  double steps = 0;
  for (const Span& span : spans) {
    const float spared = survey_at_rest(span.depth).speed -
                         survey_at_rest(std::min(span.depth, common.value_or(span.depth))).speed;
    steps += each / step_for(problem, span.speed - spared);
  }
  const Span& worst = *std::ranges::max_element(spans, {}, &Span::speed);
  std::string lines =
      fmt::format("steps   about {}, of {:.2g} s\nlimit   {} allows {:.2g} s", about(steps),
                  length / steps, place_of(worst, scenario), problem.cell_size / worst.speed);
  if (worst.speed == 0) return lines.substr(0, lines.find('\n') + 1);
  if (spans.size() > 1) {
    const double time = problem.start_time + each * static_cast<double>(&worst - spans.data() + 1);
    lines += ", at about " + moment_text(std::round(time), scenario.start);
  }
  if (common)
    lines += fmt::format(". Only water over {:.3g} m deep takes such short steps", *common);
  if (problem.time_step && is_too_long(problem, length / steps, {worst.speed}))
    lines += ". So the run is likely to stop: shorten time_step, or leave it out";
  return lines + "\n";
}

}  // namespace

std::string estimate(const Scenario& scenario, const Census& census, const std::string& file) {
  const Problem& problem = scenario.problem;
  const auto depth = static_cast<float>(-census.deepest.value);
  const Span start{static_cast<double>(census.wet_cells), survey_at_rest(depth).speed, depth,
                   census.deepest.row, census.deepest.column};
  if (is_too_long(problem, step_for(problem, start.speed), {start.speed})) {
    refuse(file, "its time_step is unstable, since {} allows only {:.2g} s. Leave it out.",
           place_of(start, scenario), problem.cell_size / start.speed);
  }
  const std::optional<Rehearsal> rehearsal = rehearse({problem, census.patch_side, census.patches});
  const std::vector<Span> spans = rehearsal ? rehearsal->spans : std::vector{start};
  const double most_wet = std::clamp(std::ranges::max(spans, {}, &Span::wet_cells).wet_cells,
                                     start.wet_cells, static_cast<double>(census.ground_cells));
  return fmt::format(
             "{} has no mistakes\ncells   {} by {} of {:.4g} m. {} have ground, and {} are wet at "
             "the start{}\n",
             file, with_commas(problem.columns), with_commas(problem.rows), problem.cell_size,
             with_commas(census.ground_cells), with_commas(census.wet_cells),
             rehearsal ? fmt::format(", and about {} at the most", about(most_wet))
                       : ". The steps below are for that water alone") +
         memory_line(problem) + step_lines(scenario, spans, common_depth(problem, census, start));
}

}  // namespace flood
