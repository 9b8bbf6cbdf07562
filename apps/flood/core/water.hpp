#pragma once

#include <array>

#include "core/plane_buffer.hpp"

namespace flood {

// The state of the model over one window. Cells outside the grid hold zeros.
struct Water {
  Plane<float> depth;  // m
  Plane<float> east;   // m2/s through a cell's east face, eastward
  Plane<float> south;  // m2/s through its south face, southward

  static constexpr std::size_t kPlaneCount = 3;
  std::array<Plane<float>, kPlaneCount> planes() const { return {depth, east, south}; }
};

// The same, to be read only.
struct WaterView {
  WaterView(const Plane<const float>& depth, const Plane<const float>& east,
            const Plane<const float>& south)
      : depth(depth), east(east), south(south) {}
  WaterView(const Water& water) : WaterView(water.depth, water.east, water.south) {}

  std::array<Plane<const float>, Water::kPlaneCount> planes() const { return {depth, east, south}; }

  Plane<const float> depth;
  Plane<const float> east;
  Plane<const float> south;
};

// Each cell's greatest depth so far, and the time at which it first reached the dry depth. Both
// start as zeros, so that cells which stay dry cost nothing to save.
struct Peaks {
  Plane<float> greatest_depth;
  Plane<float> arrival_time;
};

// The same for its speed and hazard, if the problem has one.
struct HazardPeaks {
  Plane<float> speed;
  Plane<float> hazard;
};

void copy(const WaterView& from, const Water& to, const Window& window);

// Owns the memory of a Water, which starts as zeros.
class WaterBuffer {
 public:
  explicit WaterBuffer(const Window& window) : planes_(window, Water::kPlaneCount) {}

  Water water() const { return {planes_.plane(0), planes_.plane(1), planes_.plane(2)}; }

 private:
  PlaneBuffer planes_;
};

}  // namespace flood
