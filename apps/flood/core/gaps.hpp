#pragma once

#include <cstdint>

#include "core/window.hpp"

// Breaches in levees, and other gaps into which water converges from wide, open ground.
namespace flood {

struct Gap {
  float height = 0;  // m, of the lower bank above the cell
  // Cells eastward and southward, in proportion, on the way through it.
  std::int16_t east = 0;
  std::int16_t south = 0;
  // Cells to the open ground, against that way and along it. 0 if there is none on that side.
  std::int16_t before = 0;
  std::int16_t beyond = 0;
};

// How far from a cell the bed is read.
inline constexpr Index kGapReach = 148;

// Sets the cells that lie in a gap.
void find_gaps(const Plane<const float>& bed, float cell_size, const Plane<Gap>& gaps);

}  // namespace flood
