// Where in the grid the kernel uses the whole reach of its rules, by their `reads_far`. Elsewhere a
// change travels only by the stencil's own reach, so halos are thinner and machines run further
// ahead. journal/stencil-reach-map.md has the measurements.
#pragma once

#include "model/ids.hpp"
#include "polder/stencil_core.hpp"
#include "stencil/grid.hpp"

namespace polder::stencil {

// Whether the rules tell that. Images of a periodic grid are not mapped.
bool maps_reach(const Grid& grid, const core::RawRules& rules);

class ReachMap {
 public:
  // Runs of far tiles, in row-major order: the number of each first one, and then its end.
  using Runs = std::vector<std::uint32_t>;

  // Until it is known, all cells may read far. `grid` has the stencil's own reach.
  explicit ReachMap(const Grid& grid);

  // The far tiles among `cells`, whose constants must be loaded.
  Runs survey(core::RawSlice cells, const core::RawRules& rules) const;

  // The runs of all teams, in any order.
  void learn(const Runs& runs);
  void forget() { runs_.reset(); }
  const std::optional<Runs>& known() const { return runs_; }

  // The `grid` of the rules, or else the stencil's own: if no cell of `box` reads far, and none is
  // read from afar.
  Grid grid_for(const Grid& grid, const Box3& box) const;

 private:
  Box3 tiles_over(const Box3& cells) const;

  Grid grid_;
  Point3 tile_;
  Box3 tiles_;
  std::optional<Runs> runs_;  // ascending, and apart
};

}  // namespace polder::stencil
