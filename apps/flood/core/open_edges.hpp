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

// Flather's condition: water crosses an open edge as it does in a wave that leaves, at the waves'
// speed times its height above the level outside. Changes the depth in `box`, and returns the gain.
Volume radiate(std::span<const LevelEdge> edges, const scheme::Coefficients& step,
               const DepthAtLevel& outside, const WaterView& old, const Plane<float>& depth,
               const Window& box);

}  // namespace flood
