#include "core/row_forcing.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/scheme.hpp"

namespace flood {
namespace {

// Beyond an outflow the ground goes on falling as it does at the edge, and at least this steeply.
constexpr float kLeastOutflowSlope = 0.001F;

Window cells_on(Edge edge, const Window& grid) {
  Window cells = grid;
  if (edge == Edge::kNorth) cells.bottom = grid.top + 1;
  if (edge == Edge::kSouth) cells.top = grid.bottom - 1;
  if (edge == Edge::kWest) cells.right = grid.left + 1;
  if (edge == Edge::kEast) cells.left = grid.right - 1;
  return cells;
}

}  // namespace

RowForcing::RowForcing(const Problem& problem, const Ground& ground, const Window& block,
                       const Window& owned)
    : problem_(problem), ground_(ground), block_(block), owned_(owned), runs_(block.rows()) {
  for (const Inflow& inflow : problem.inflows) {
    add_supply(Kind::kInflow, inflow.discharge, area_of(inflow, problem), inflow.cells);
  }
  for (const Rain& rain : problem.rains) add_supply(Kind::kRain, rain.rate, 1, {&rain.cells, 1});
  for (const Edge edge : problem.outflows) {
    sources_.push_back({.kind = Kind::kOutflow, .edge = edge});
    add_runs(cells_on(edge, problem.grid()));
  }
  for (const Level& level : problem.levels) add_level(level);
}

void RowForcing::add_supply(Kind kind, const Series& series, double area,
                            std::span<const Window> cells) {
  Source& source = sources_.emplace_back(Source{kind, &series, area});
  double total = 0;
  double since = 0;
  for (const double time : series.times) {
    total += series.integral(since, time);
    since = std::max(since, time);
    source.totals.push_back(total);
  }
  for (const Window& window : cells) add_runs(window);
}

void RowForcing::add_level(const Level& level) {
  sources_.push_back({Kind::kLevel, &level.level});
  if (level.edge) return add_runs(cells_on(*level.edge, problem_.grid()));
  const std::vector<float> mask = read_field(level.mask, problem_.grid(), block_, 0);
  add_runs(block_, {mask.data(), block_});
}

// Gives the newest source the cells of `window` that are not walls, and not zero in the mask.
void RowForcing::add_runs(const Window& window, const Plane<const float>& mask) {
  const Window cells = window & block_;
  for (Index row = cells.top; row < cells.bottom; ++row) {
    Index first = cells.left;
    for (Index column = cells.left; column <= cells.right; ++column) {
      const bool included = column < cells.right && !ground_.is_wall(row, column) &&
                            (!mask.data || *mask.at(row, column) != 0);
      if (included) continue;
      if (first < column) runs_[row - block_.top].push_back({{first, column}, sources_.size() - 1});
      first = column + 1;
    }
  }
}

// In whole grains, so that a step gets one whenever another is due.
double RowForcing::Source::depth_until(double time) const {
  const auto passed = std::ranges::upper_bound(series->times, time) - series->times.begin();
  const double since = passed == 0 ? 0 : std::max(0.0, series->times[passed - 1]);
  const double total = (passed == 0 ? 0 : totals[passed - 1]) + series->integral(since, time);
  return std::round(total / area / scheme::kGrain) * scheme::kGrain;
}

RowForcing::Dose RowForcing::dose(const Tick& tick) const {
  const auto amount = [&](const Source& source) {
    if (source.kind == Kind::kOutflow) return 0.0;
    if (source.kind == Kind::kLevel) return source.series->at(tick.end());
    return source.depth_until(tick.end()) - source.depth_until(tick.start);
  };
  Dose dose{static_cast<float>(tick.length / problem_.cell_size)};
  for (const Source& source : sources_) dose.amounts.push_back(static_cast<float>(amount(source)));
  return dose;
}

// What is left of `depth` after Manning's uniform flow has crossed the edge for one step.
float RowForcing::drained(const Source& outflow, float continuity, float depth, Index row,
                          Index column) const {
  if (depth < problem_.dry_depth) return depth;
  const Index inner_row = row + (outflow.edge == Edge::kNorth) - (outflow.edge == Edge::kSouth);
  const Index inner_column = column + (outflow.edge == Edge::kWest) - (outflow.edge == Edge::kEast);
  const Plane<const float> bed = ground_.bed();
  const float fall = ground_.is_wall(inner_row, inner_column)
                         ? 0
                         : *bed.at(inner_row, inner_column) - *bed.at(row, column);
  const float slope = std::max(fall / static_cast<float>(problem_.cell_size), kLeastOutflowSlope);
  const float five_thirds = depth * depth * depth * depth *
                            static_cast<float>(scheme::kPowerScale) / scheme::scaled_power(depth);
  const float flow = five_thirds * std::sqrt(slope / ground_.roughness_at(row, column));
  // The flow belongs to the depth that is left, or a longer step would draw the edge down. This is
  // one Newton step towards that.
  const float drop = flow * continuity / (1 + 5 * flow * continuity / (3 * depth));
  const float rounded = std::min(drop, depth / 2) + scheme::kGrainRounder;
  return std::max(0.0F, depth - (rounded - scheme::kGrainRounder));
}

void RowForcing::apply(const Dose& dose, const Plane<float>& depth, Index row, Span span) {
  for (const Run& run : runs_[row - block_.top]) {
    const Source& source = sources_[run.source];
    const Span cells = run.span & span;
    if (cells.empty() || !acts(dose, run)) continue;
    const float amount = dose.amounts[run.source];
    const Span counted = cells & span_of(owned_, row);

    if (source.kind == Kind::kInflow || source.kind == Kind::kRain) {
      std::for_each_n(depth.at(row, cells.left), cells.size(),
                      [amount](float& value) { value += amount; });
      Volume& total = source.kind == Kind::kRain ? moved_.rain : moved_.inflow;
      if (!counted.empty()) total += volume_of(amount) * counted.size();
      continue;
    }
    const bool held = source.kind == Kind::kLevel;
    Volume gain = 0;
    for (Index column = cells.left; column < cells.right; ++column) {
      float& value = *depth.at(row, column);
      const float before = value;
      value = held ? std::max(0.0F, amount - *ground_.bed().at(row, column))
                   : drained(source, dose.continuity, before, row, column);
      if (column >= counted.left && column < counted.right) {
        gain += volume_of(value) - volume_of(before);
      }
    }
    moved_ += held ? Volumes{.level = gain} : Volumes{.outflow = -gain};
  }
}

Volumes RowForcing::take_volumes() { return std::exchange(moved_, {}); }

}  // namespace flood
