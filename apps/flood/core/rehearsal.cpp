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

// A run steps those too, since water may reach them before it looks again. A row is counted once
// all rows near it have been seen.
double cells_near_water(const CoarseProblem& coarse, const Plane<const float>& depth) {
  constexpr Index kNearCells = 56;
  const Index near = kNearCells / coarse.side;
  const Problem& problem = coarse.problem;
  std::vector<Index> last_near(problem.columns + 2 * near, -1);
  Index patches = 0;
  for (Index row = 0; row < problem.rows + near; ++row) {
    for (Index column = 0; row < problem.rows && column < problem.columns; ++column) {
      if (*depth.at(row, column) >= problem.dry_depth)
        std::fill_n(&last_near[column], 2 * near + 1, row + near);
    }
    if (row < near) continue;
    patches += std::count_if(last_near.begin() + near, last_near.end() - near,
                             [&](Index last) { return last >= row - near; });
  }
  return static_cast<double>(patches * coarse.side * coarse.side);
}

// A patch's water is deepest over its lowest cell, but a film does not fill what lies below it.
Rehearsal::Span look_at(const CoarseProblem& coarse, const GroundView& ground,
                        const WaterView& water) {
  constexpr float kMostDeepening = 3;
  constexpr float kFastestOverMean = 1.6F;  // of the currents in a patch
  Rehearsal::Span span{.cells_near_water = cells_near_water(coarse, water.depth)};
  const Patch* patch = coarse.patches->data();
  for_each_cell(coarse.problem.grid(), [&](Index row, Index column) {
    const Patch& here = *patch++;
    const float mean = *water.depth.at(row, column);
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
  // All in steps of a wet cell.
  constexpr double kOfACellNearWater = 0.3;
  constexpr double kOfAnyCell = 0.2;
  constexpr double kOfAnyCore = 500;
  constexpr double kOfACellsResults = 30;
  const auto cells = static_cast<double>(problem.grid().size());
  of_results_ = static_cast<float>(kOfACellsResults * cells);
  std::ranges::transform(rehearsal.spans, rates_.begin(), [&](const Rehearsal::Span& span) {
    return (span.wet_cells + kOfACellNearWater * span.cells_near_water + kOfAnyCell * cells +
            kOfAnyCore * cores) /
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
