#include "core/rehearsal.hpp"

#include "core/model.hpp"

namespace flood {
namespace {

constexpr int kSpans = Rehearsal::kSpans;

// No step is taken back, so each stays well within the limit that the last one found.
constexpr double kAim = 0.8;
constexpr float kLeastDepth = 0.5F;

bool has_too_many_pixels(const RainGrid& rain) {
  constexpr Index kMostAcross = 4000;
  const Pixel first = rain.pixel_over(rain.cells.top, rain.cells.left);
  const Pixel last = rain.pixel_over(rain.cells.bottom - 1, rain.cells.right - 1);
  return std::abs(last.row - first.row) + std::abs(last.column - first.column) > kMostAcross;
}

// A patch's water is deepest over its lowest cell, but a film does not fill what lies below it.
Rehearsal::Span look_at(const CoarseProblem& coarse, const GroundView& ground,
                        const WaterView& water) {
  constexpr float kMostDeepening = 3;
  constexpr float kFastestOverMean = 1.6F;  // of the currents in a patch
  constexpr Index kNear = 14;               // cells, which are at most two patches
  Rehearsal::Span span;
  const Patch* patch = coarse.patches->data();
  for_each_cell(coarse.problem.grid(), [&](Index row, Index column) {
    const Patch& here = *patch++;
    const float mean = *water.depth.at(row, column);
    bool is_near = false;
    for_each_cell(
        Window{row, column, row + 1, column + 1}.grown(kNear / coarse.side),
        [&](Index y, Index x) { is_near |= *water.depth.at(y, x) >= coarse.problem.dry_depth; });
    if (is_near) span.cells_near_water += static_cast<double>(coarse.side * coarse.side);
    if (mean < coarse.problem.dry_depth) return;
    span.wet_cells += static_cast<double>(coarse.side * coarse.side);
    const float depth =
        std::min(mean + *ground.bed.at(row, column) - here.lowest_bed, kMostDeepening * mean);
    const float current = std::max(std::abs(*water.east_velocity.at(row, column)),
                                   std::abs(*water.south_velocity.at(row, column)));
    const float speed =
        survey_at_rest(depth).speed + scheme::kCurrentWeight * kFastestOverMean * current;
    if (speed > span.speed)
      span = {span.wet_cells,       speed, depth, here.lowest_row, here.lowest_column,
              span.cells_near_water};
  });
  return span;
}

}  // namespace

Workload::Workload(const Problem& problem, const Rehearsal& rehearsal, int cores)
    : span_seconds_(static_cast<float>((problem.duration - problem.start_time) / kSpans)) {
  // All in steps of a cell that is near water.
  constexpr double kOfAnyCell = 0.1;
  constexpr double kOfAnyCore = 5000;
  constexpr double kOfACellsResults = 30;
  const auto cells = static_cast<double>(problem.grid().size());
  of_results_ = static_cast<float>(kOfACellsResults * cells);
  std::ranges::transform(rehearsal.spans, rates_.begin(), [&](const Rehearsal::Span& span) {
    return (span.cells_near_water + kOfAnyCell * cells + kOfAnyCore * cores) /
           step_for(problem, span.speed);
  });
}

// The rate is linear within a span, and stays as it is beyond the last.
double Workload::work_in(double seconds) const {
  if (span_seconds_ == 0) return seconds;
  double work = 0;
  double before = rates_.front();
  for (const double rate : rates_) {
    const double part = std::min<double>(seconds, span_seconds_);
    work += part * std::lerp(before, rate, part / span_seconds_ / 2);
    seconds -= part;
    before = rate;
  }
  return work + seconds * before;
}

double Workload::share_by(const Problem& problem, double time) const {
  if (time >= problem.duration) return 1;
  return work_in(time - problem.start_time) /
         (work_in(problem.duration - problem.start_time) + of_results_);
}

double step_for(const Problem& problem, float speed) {
  return Clock(problem, {speed}).next(problem).length;
}

std::optional<Rehearsal> rehearse(const CoarseProblem& coarse, const std::stop_token& stop) try {
  const Problem& problem = coarse.problem;
  if (std::ranges::any_of(problem.rain_grids, has_too_many_pixels)) return std::nullopt;
  const Window grid = problem.grid();
  const Ground ground(problem, grid.grown(2));
  WaterBuffer now(grid.grown(2));
  WaterBuffer next(grid.grown(2));
  ground.fill_initial(problem, now.water());
  Model model(problem);
  Switchboard switchboard(problem);

  const Survey least = survey_at_rest(kLeastDepth);
  Survey found = survey_at_rest(now.water().depth, grid);
  Rehearsal rehearsal;
  double time = problem.start_time;
  for (int span = 1; span <= kSpans; ++span) {
    const double end = std::lerp(problem.start_time, problem.duration, 1.0 * span / kSpans);
    while (time < end) {
      constexpr float kUnstableSpeed = 2000;
      if (stop.stop_requested() || !(found.speed < kUnstableSpeed)) return std::nullopt;
      const Tick tick{time, kAim * problem.cell_size / (found | least).speed};
      found = model
                  .step(model.terms(tick, grid), ground.view(), now.water(), next.water(), grid, {},
                        kernel::Cells::kAnywhere, switchboard.nodes())
                  .found;
      switchboard.end_step();
      std::swap(now, next);
      time = tick.end();
    }
    rehearsal.spans.push_back(look_at(coarse, ground.view(), now.water()));
  }
  return rehearsal;
} catch (const std::exception&) {  // the run itself tells of any mistake that is the user's
  return std::nullopt;
}

}  // namespace flood
