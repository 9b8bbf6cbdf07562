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

// How a cell's depth follows from the current outside, which is given as a head.
struct Crossing {
  float without_current = 0;
  float drop_per_head = 0;
  float sea = 0;  // its depth at the level outside
};

// The condition holds in the middle of the step, and at the cell's centre, where the flow is the
// mean of its two faces'. That halves the cell, which short steps would not bear. So in deep water
// it holds for the outer face's flow instead (journal/flood-surge.md).
Crossing crossing_at(std::span<const LevelEdge> edges, const scheme::Coefficients& step,
                     const DepthAtLevel& outside, const WaterView& old, float depth, Index row,
                     Index column) {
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
  return {deepest_sea == 0 ? std::min(after, depth) : after, 2 * (inertia - 1) / inertia,
          deepest_sea};
}

// What a cell knows of the rivers.
struct RiverMemory {
  RiverMemory(const NodeState& node, const Tick& tick)
      : began(node.is_on ? node.given : static_cast<std::int64_t>(tick.start)),
        mean_flow(node.owed),
        flood(node.since) {}

  NodeState node() const { return {.given = began, .owed = mean_flow, .since = flood, .is_on = 1}; }

  std::int64_t began;  // s
  double mean_flow;    // m2/s that have left through it
  double flood;        // m3/s: their greatest discharge, as it fades
};

// The current is at most the cell's share of a flood that may still be on its way. It is at least
// its share of the present discharge, as far as that has been seen to arrive: so a river that a
// barrier holds back cannot draw the sea down.
float depth_with_rivers(const OpenEdges::Sea& sea, const Crossing& crossing, float before,
                        RiverMemory& memory) {
  constexpr double kFadingSeconds = 6 * 3600;
  constexpr double kLongestMeanSeconds = 12 * 3600;  // which a tide hardly moves
  const auto [discharge, head_per_discharge] = sea.rivers;
  const auto share_of = [&](double seconds) { return std::min(sea.tick.length / seconds, 1.0); };
  memory.flood = std::max(discharge, std::lerp(memory.flood, discharge, share_of(kFadingSeconds)));

  float depth = crossing.without_current;
  double flow = 0;
  if (crossing.sea > 0) {
    const double speed = std::sqrt(scheme::kGravity * std::max(before, crossing.sea));
    const double least =
        std::max(std::min(memory.mean_flow / speed, discharge * head_per_discharge), 0.0);
    const double drop =
        std::max(std::min<double>(depth - crossing.sea,
                                  crossing.drop_per_head * memory.flood * head_per_discharge),
                 std::min<double>(depth, crossing.drop_per_head * least));
    depth = static_cast<float>(depth - drop);
    flow = speed *
           ((drop > 0 ? drop / crossing.drop_per_head : 0) + (before + depth) / 2 - crossing.sea);
  }
  const double age = sea.tick.end() - static_cast<double>(memory.began);
  memory.mean_flow =
      std::lerp(memory.mean_flow, flow, share_of(std::min(std::abs(age) / 2, kLongestMeanSeconds)));
  return depth;
}

}  // namespace

LevelEdge::LevelEdge(const Level& level, std::size_t first_point, const Window& grid)
    : side(*level.edge), cells(cells_on(side, grid)) {
  for_each_cell(cells, [&](Index row, Index column) {
    places.push_back(nearest_place(level, first_point, row, column));
  });
}

OpenEdges::OpenEdges(const Problem& problem, std::vector<LevelEdge> edges)
    : problem_(problem),
      edges_(std::move(edges)),
      first_nodes_(Wiring(problem).first_of_open_edge) {}

OpenEdges::Rivers OpenEdges::rivers(double time, std::span<const float> levels,
                                    const Window& cells) {
  const auto is_near = [&](const LevelEdge& edge) { return !(edge.cells & cells).empty(); };
  if (first_nodes_.empty() || std::ranges::none_of(edges_, is_near)) return {};
  if (beds_.empty()) {
    inflows_ = problem_.inflows_to_open_edges();
    for (const LevelEdge& edge : edges_) {
      std::vector<float> beds(edge.cells.size());
      problem_.bed(edge.cells, beds);
      for (std::size_t cell = 0; cell < beds.size(); ++cell)
        beds_.emplace_back(edge.places[cell], beds[cell]);
    }
  }
  constexpr float kStepsInAMetre = 16;  // so that few steps go along the edges
  std::vector<float> rounded(levels.begin(), levels.end());
  for (float& level : rounded) level = std::floor(level * kStepsInAMetre) / kStepsInAMetre;
  if (std::exchange(levels_, rounded) != rounded) {
    flow_per_head_ = 0;
    for (const auto& [place, bed] : beds_)
      flow_per_head_ += problem_.cell_size *
                        std::sqrt(scheme::kGravity * std::max(place.level(levels_) - bed, 0.0F));
  }
  double discharge = 0;
  for (const std::size_t inflow : inflows_)
    discharge += problem_.inflows[inflow].discharge.at(time);
  return {discharge, flow_per_head_ > 0 ? 1 / flow_per_head_ : 0};
}

Volume OpenEdges::radiate(const Sea& sea, const Nodes& nodes, const WaterView& old,
                          const Plane<float>& depth, const Window& box,
                          const Window& stepped) const {
  Volume gain = 0;
  for (std::size_t edge = 0; edge < edges_.size(); ++edge) {
    const Window& cells = edges_[edge].cells;
    for_each_cell(cells & box, [&](Index row, Index column) {
      const auto has_cell = [&](const LevelEdge& one) { return one.cells.contains(row, column); };
      if (std::ranges::any_of(edges().first(edge), has_cell)) return;
      float& value = *depth.at(row, column);
      const Crossing crossing = crossing_at(edges_, sea.step, sea.outside, old, value, row, column);
      float after = crossing.without_current;
      if (!first_nodes_.empty()) {
        const std::size_t node = first_nodes_[edge] + (row - cells.top) + (column - cells.left);
        RiverMemory memory(nodes.old(node), sea.tick);
        after = depth_with_rivers(sea, crossing, *old.depth.at(row, column), memory);
        if (stepped.contains(row, column)) nodes.set(node, memory.node());
      }
      gain += volume_of(after) - volume_of(std::exchange(value, after));
    });
  }
  return gain;
}

}  // namespace flood
