#pragma once

#include <vector>

#include "core/ground.hpp"
#include "core/scheme.hpp"
#include "core/volume.hpp"

namespace flood {

// An open edge. Manning's uniform flow crosses it, for the bed's slope along the current.
class Outflow {
 public:
  Outflow(const Problem& problem, Edge edge);

  // Takes a step's flow from the box's cells on the edge, and returns how much.
  Volume drain(const scheme::Coefficients& step, const GroundView& ground, const WaterView& old,
               const Plane<float>& depth, const Window& box) const;

 private:
  float bed_at(Index row, Index column) const;
  float slope_at(const WaterView& old, Index row, Index column) const;

  Window cells_;
  Index down_;  // with the next, the way to a cell's inner neighbour
  Index across_;
  float cell_size_;
  Window band_;              // the edge and those neighbours
  std::vector<float> beds_;  // of the band, since some are beyond a step's reach
};

}  // namespace flood
