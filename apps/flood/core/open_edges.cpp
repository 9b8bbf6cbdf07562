#include "core/open_edges.hpp"

#include <cmath>
#include <utility>

namespace flood {
namespace {

// In m2/s, through the face opposite that side.
float flow_toward(Edge side, const WaterView& old, Index row, Index column) {
  if (side == Edge::kNorth) return -*old.south.at(row, column);
  if (side == Edge::kSouth) return *old.south.at(row - 1, column);
  return side == Edge::kWest ? -*old.east.at(row, column) : *old.east.at(row, column - 1);
}

// The condition holds in the middle of the step, and at the cell's centre, where the flow is the
// mean of its two faces'. That halves the cell, which short steps would not bear. So in deep water
// it holds for the outer face's flow instead (journal/flood-surge.md).
float radiated(std::span<const LevelEdge> edges, const scheme::Coefficients& step,
               const DepthAtLevel& outside, float river_head, const WaterView& old, float depth,
               Index row, Index column) {
  const float before = *old.depth.at(row, column);
  const bool is_deep = step.deep.short_steps > 0 && before > step.deep.common_depth;
  float rise = depth - before;
  float inertia = 1;
  float deepest_sea = 0;
  for (const LevelEdge& edge : edges) {
    if (!edge.cells.contains(row, column)) continue;
    const float sea = outside(edge.place_of(row, column), row, column);
    const float courant = std::sqrt(step.gravity * step.courant * std::max(before, sea));
    const float weight = is_deep ? courant / 2 : courant;
    if (!is_deep) rise += step.courant * flow_toward(edge.side, old, row, column);
    rise += 2 * weight * (sea - before);
    inertia += weight;
    deepest_sea = std::max(deepest_sea, sea);
  }
  const float after = std::clamp(before + rise / inertia, 0.0F, scheme::kMostDepth);
  if (deepest_sea == 0) return std::min(after, depth);
  return std::clamp(deepest_sea, after - 2 * (inertia - 1) / inertia * river_head, after);
}

}  // namespace

LevelEdge::LevelEdge(const Level& level, std::size_t first_point, const Window& grid)
    : side(*level.edge), cells(cells_on(side, grid)) {
  for_each_cell(cells, [&](Index row, Index column) {
    places.push_back(nearest_place(level, first_point, row, column));
  });
}

RiverHead::RiverHead(const Problem& problem, std::span<const LevelEdge> edges)
    : cell_size_(problem.cell_size) {
  for (const LevelEdge& edge : edges) {
    std::vector<float> beds(edge.cells.size());
    problem.bed(edge.cells, beds);
    for (std::size_t cell = 0; cell < beds.size(); ++cell)
      beds_.emplace_back(edge.places[cell], beds[cell]);
  }
  for (const Inflow& inflow : problem.inflows) {
    std::vector<double>& times = greatest_.emplace_back(inflow.discharge).times;
    std::vector<double>& values = greatest_.back().values;
    // Rows before time 0 have brought no water.
    if (const auto past = std::ranges::upper_bound(times, 0.0) - times.begin(); past > 0) {
      times.erase(times.begin(), times.begin() + past - 1);
      values.erase(values.begin(), values.begin() + past - 1);
      times[0] = 0;
      values[0] = inflow.discharge.at(0);
    }
    for (std::size_t row = 1; row < values.size(); ++row)
      values[row] = std::max(values[row], values[row - 1]);
  }
}

float RiverHead::at(double time, std::span<const float> levels) {
  constexpr float kStepsInAMetre = 16;  // so that few steps go along the edges
  std::vector<float> rounded(levels.begin(), levels.end());
  for (float& level : rounded) level = std::floor(level * kStepsInAMetre) / kStepsInAMetre;
  if (std::exchange(levels_, rounded) != rounded) {
    flow_per_head_ = 0;
    for (const auto& [place, bed] : beds_)
      flow_per_head_ +=
          cell_size_ * std::sqrt(scheme::kGravity * std::max(place.level(levels_) - bed, 0.0F));
  }
  double discharge = 0;
  for (const Series& series : greatest_) discharge += series.at(time);
  return flow_per_head_ > 0 ? static_cast<float>(discharge / flow_per_head_) : 0;
}

Volume radiate(std::span<const LevelEdge> edges, const scheme::Coefficients& step,
               const DepthAtLevel& outside, float river_head, const WaterView& old,
               const Plane<float>& depth, const Window& box) {
  Volume gain = 0;
  for (std::size_t edge = 0; edge < edges.size(); ++edge) {
    for_each_cell(edges[edge].cells & box, [&](Index row, Index column) {
      const auto has_cell = [&](const LevelEdge& one) { return one.cells.contains(row, column); };
      if (std::ranges::any_of(edges.first(edge), has_cell)) return;
      float& value = *depth.at(row, column);
      const float after = radiated(edges, step, outside, river_head, old, value, row, column);
      gain += volume_of(after) - volume_of(std::exchange(value, after));
    });
  }
  return gain;
}

}  // namespace flood
