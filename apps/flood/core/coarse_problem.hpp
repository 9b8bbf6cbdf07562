// A problem on patches of cells, which is quick to solve and floods roughly the same land at the
// same times. It tells what a run will cost, and never decides a result.
#pragma once

#include "core/ground.hpp"

namespace flood {

// What some samples of a patch's ground have. A plain value with no padding.
struct Patch {
  std::int32_t number = 0;  // row by row
  float samples = 0;
  float bed_sum = 0;
  float roughness_sum = 0;
  float infiltration_sum = 0;
  float wet_samples = 0;
  float level_sum = 0;  // of those
  CoastPlace held;
  float lowest_bed = kWall;
  std::int32_t lowest_row = 0;
  std::int32_t lowest_column = 0;

  void operator+=(const Patch& other);
};

// In cells. One core then needs a small part of the time that so many take for the problem itself.
Index patch_side(const Problem& problem, int cores);

// The parts of the patches that lie in the depth's window, if they have ground.
std::vector<Patch> sample_patches(const Problem& problem, Index side, const GroundView& ground,
                                  const Plane<const float>& depth);

struct CoarseProblem {
  // From the samples of windows that tile the grid.
  CoarseProblem(const Problem& fine, Index side, std::span<const Patch> parts);

  Index side;
  std::shared_ptr<const std::vector<Patch>> patches;  // all
  Problem problem;
};

}  // namespace flood
