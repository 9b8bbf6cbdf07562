#pragma once

#include "core/clock.hpp"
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

// Flather's condition: water crosses an open edge with the current outside, and beyond that as it
// does in a wave that leaves, at the waves' speed times its height above the level outside.
//
// That current is the rivers'. Nobody knows how long they take, so each cell has bounds for it, and
// between those it keeps its level (journal/flood-surge.md).
class OpenEdges {
 public:
  OpenEdges(const Problem& problem, std::vector<LevelEdge> edges);

  std::span<const LevelEdge> edges() const { return edges_; }

  struct Rivers {
    double discharge = 0;           // m3/s that enter upstream
    double head_per_discharge = 0;  // by which that would cross all edges as a wave does
  };

  // For these cells. `levels` are at the points of all levels. If the cells have an open edge, it
  // reads the terrain along all of them, and down the rivers.
  Rivers rivers(double time, std::span<const float> levels, const Window& cells);

  struct Sea {
    const Tick& tick;
    const scheme::Coefficients& step;
    DepthAtLevel outside;
    Rivers rivers;
  };

  // Changes the depth in `box`, and returns the gain. Sets the nodes in `stepped`.
  Volume radiate(const Sea& sea, const Nodes& nodes, const WaterView& old,
                 const Plane<float>& depth, const Window& box, const Window& stepped) const;

 private:
  const Problem& problem_;
  std::vector<LevelEdge> edges_;
  std::vector<std::size_t> first_nodes_;  // by edge. Empty with no rivers
  std::vector<std::size_t> inflows_;      // that are rivers. These two once an edge has been near
  std::vector<std::pair<CoastPlace, float>> beds_;
  std::vector<float> levels_;  // rounded, of the last call
  double flow_per_head_ = 0;   // m2/s at those levels
};

}  // namespace flood
