#pragma once

#include <vector>

#include "core/problem.hpp"
#include "core/water.hpp"

namespace flood {

// One more than the number of the last of the problem's levels whose mask has a cell, or 0.
using MaskNumber = std::uint32_t;

// What never changes about some cells. Beyond the grid they are walls.
struct GroundView {
  Plane<const float> bed;
  Plane<const float> roughness;  // Manning's n squared, with the bed's stride. Absent if uniform
  float uniform_roughness = 0;
  Plane<const MaskNumber> masks;  // absent if no level has one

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
void read_masks(const Problem& problem, const Plane<MaskNumber>& masks);
void read_initial_depth(const Problem& problem, const Plane<const float>& bed,
                        const Plane<float>& depth);

// The terrain of a window, which may reach beyond the grid: there it is wall. It is a pure function
// of the problem, so it is read again after a rollback and never saved.
class Ground {
 public:
  Ground(const Problem& problem, const Window& window);

  GroundView view() const {
    return {bed_,
            roughness_,
            uniform_roughness_,
            {masks_.empty() ? nullptr : masks_.data(), bed_.window}};
  }

  const Plane<const float>& bed() const { return bed_; }
  bool is_wall(Index row, Index column) const { return *bed().at(row, column) >= kWall; }

  // Manning's n squared.
  bool is_uniform() const { return !roughness_.data; }
  float uniform_roughness() const { return uniform_roughness_; }
  const Plane<const float>& roughness() const { return roughness_; }
  float roughness_at(Index row, Index column) const {
    return is_uniform() ? uniform_roughness_ : *roughness().at(row, column);
  }

  // Writes the state at time 0 to this whole window.
  void fill_initial(const Problem& problem, const Water& water) const;

 private:
  PlaneBuffer bed_buffer_;
  PlaneBuffer roughness_buffer_;
  Plane<const float> bed_;
  Plane<const float> roughness_;
  float uniform_roughness_;
  std::vector<MaskNumber> masks_;
};

// A field's values over a window, with `outside` beyond the grid.
std::vector<float> read_field(const Field& field, const Window& grid, const Window& window,
                              float outside);

}  // namespace flood
