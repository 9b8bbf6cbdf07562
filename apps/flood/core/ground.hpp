#pragma once

#include <vector>

#include "core/coast.hpp"
#include "core/problem.hpp"
#include "core/water.hpp"

namespace flood {

// What never changes about some cells. Beyond the grid they are walls.
struct GroundView {
  Plane<const float> bed;
  Plane<const float> roughness;  // Manning's n squared, with the bed's stride. Absent if uniform
  float uniform_roughness = 0;
  Plane<const CoastPlace> masks;    // by the last level whose mask has a cell. Absent with none
  Plane<const float> infiltration;  // m/s. Absent if uniform
  float uniform_infiltration = 0;

  bool is_wall(Index row, Index column) const { return *bed.at(row, column) >= kWall; }
  bool is_uniform() const { return !roughness.data; }
  float roughness_at(Index row, Index column) const {
    return is_uniform() ? uniform_roughness : *roughness.at(row, column);
  }
  bool has_mask_in(const Window& window) const;
};

bool has_masks(const Problem& problem);

// Each sets the whole window of the plane, which lies inside the grid.
void read_bed(const Problem& problem, const Plane<float>& bed);
void read_roughness(const Problem& problem, const Plane<float>& roughness);
void read_infiltration(const Problem& problem, const Plane<float>& rates);
void read_masks(const Problem& problem, const Plane<CoastPlace>& masks);

// The faces start as zeros.
void read_initial_water(const Problem& problem, const Plane<const float>& bed, const Water& water);

// Both start as zeros. The second is not touched unless the problem has a hazard.
void read_earlier_peaks(const Problem& problem, const Peaks& peaks, const HazardPeaks& hazards);

// Owns the ground of a window, which may reach beyond the grid.
class Ground {
 public:
  Ground(const Problem& problem, const Window& window);

  const GroundView& view() const { return view_; }

  // Writes the state at the start to this whole window.
  void fill_initial(const Problem& problem, const Water& water) const;

 private:
  PlaneBuffer bed_;
  PlaneBuffer roughness_;
  PlaneBuffer infiltration_;
  std::vector<CoastPlace> masks_;
  GroundView view_;
};

}  // namespace flood
