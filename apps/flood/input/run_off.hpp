// How much rain runs into a pond in the time of a forecast (journal/flood-gaps-in-the-terrain.md).
#pragma once

#include <span>

#include "core/problem.hpp"
#include "input/height_map.hpp"

namespace flood {

// The ground around a pond, whose own cells come first.
struct Catchment {
  std::vector<Spot> cells;
  std::size_t in_pond = 0;
  Window bounds;
  bool goes_on = false;
};

// Water runs downhill by Manning's law, most where that is steepest. It first fills the hollows on
// its way, and is gone once it leaves the catchment. This errs towards too much.
class RunOff {
 public:
  RunOff(const Problem& problem, HeightMap& map, const Catchment& land);

  // Adds those depths to the catchment's cells, and lets them run. Returns the m3 in the pond.
  double pour(std::span<const double> depths, double seconds);

 private:
  struct Cell {
    double level = HUGE_VAL;  // from which its water runs off
    double water = 0;         // above that level
    Spot spill{};             // the way out of its hollow
    bool is_unseen = false;
  };

  Cell& cell(const Spot& at);
  void order_cells(HeightMap& map);

  const Problem& problem_;
  const Catchment& land_;
  Window around_;
  std::vector<Cell> cells_;
  std::vector<float> manning_;  // of those, unless it is uniform
  std::vector<Spot> upwards_;   // each after all that it gives water to
};

}  // namespace flood
