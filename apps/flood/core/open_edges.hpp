#pragma once

#include "core/ground.hpp"
#include "core/scheme.hpp"

namespace flood {

// The outermost cells on a side that has a level.
struct LevelEdge {
  // `first_point` counts those of the levels before it.
  LevelEdge(const Level& level, std::size_t first_point, const Window& grid);

  CoastPlace place_of(Index row, Index column) const {
    return *Plane<const CoastPlace>{places.data(), cells}.at(row, column);
  }

  Edge side;
  Window cells;
  std::vector<CoastPlace> places;  // of each
};

// The depth that a cell would have at its level.
using DepthAtLevel = std::function<float(CoastPlace place, Index row, Index column)>;

// The head that the inflows would need to cross the open edges by the condition below.
class RiverHead {
 public:
  // It reads the terrain along all of those edges.
  RiverHead(const Problem& problem, std::span<const LevelEdge> edges);

  // For the greatest discharges so far, which may still be on their way. `levels` are at the points
  // of all levels.
  float at(double time, std::span<const float> levels);

 private:
  double cell_size_;
  std::vector<std::pair<CoastPlace, float>> beds_;
  std::vector<Series> greatest_;  // by inflow
  std::vector<float> levels_;     // rounded, of the last call
  double flow_per_head_ = 0;      // m2/s at those levels
};

// Flather's condition: water crosses an open edge as it does in a wave that leaves, at the waves'
// speed times its height above the level outside. Rivers need no such head: the flow that
// `river_head` would drive leaves at the level itself. Changes the depth in `box`, and returns the
// gain.
Volume radiate(std::span<const LevelEdge> edges, const scheme::Coefficients& step,
               const DepthAtLevel& outside, float river_head, const WaterView& old,
               const Plane<float>& depth, const Window& box);

}  // namespace flood
