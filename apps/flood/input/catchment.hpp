// The land around a pond, and how much of its rain can get there. It errs towards too much.
#pragma once

#include "input/gap_water.hpp"

namespace flood {

struct Catchment {
  std::vector<Spot> cells;  // the pond's come first
  Window bounds;
  bool goes_on = false;
};

// The ground within so many steps of the pond, but for that which is lower than its floor.
Catchment catchment_of(HeightMap& map, const GapPond& pond, Index steps);

// Each cell of a catchment drains to a neighbour, on its lowest way to the pond. Amounts of water
// are depths in m, summed over cells.
class Slopes {
 public:
  Slopes(HeightMap& map, const GapPond& pond, const Catchment& land);

  std::vector<Spot> cells() const;

  // Whether the pond gets what is `needed` within the forecast, if those cells start with `water`.
  bool bring(const std::vector<double>& water, double needed, const Problem& problem) const;

 private:
  struct Cell {
    Spot at;
    std::size_t below = 0;  // an earlier one, but for those of the pond
    double bed = 0;
    double level = 0;  // up to which it must fill
  };

  // By cell, the water that it passes on. It is negative if none of its own gets to the pond.
  std::vector<double> passed_on(std::vector<double> water) const;
  bool arrives(std::vector<double> water, double needed, const Problem& problem) const;

  std::size_t in_pond_;
  std::vector<Cell> cells_;
};

}  // namespace flood
