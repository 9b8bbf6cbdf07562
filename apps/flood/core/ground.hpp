#pragma once

#include <vector>

#include "core/problem.hpp"
#include "core/water.hpp"

namespace flood {

// The terrain of a window, which may reach beyond the grid: there it is wall. It is a pure function
// of the problem, so it is read again after a rollback and never saved.
class Ground {
 public:
  Ground(const Problem& problem, const Window& window);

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
};

// A field's values over a window, with `outside` beyond the grid.
std::vector<float> read_field(const Field& field, const Window& grid, const Window& window,
                              float outside);

}  // namespace flood
