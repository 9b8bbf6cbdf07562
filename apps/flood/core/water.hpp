#pragma once

#include <array>

#include "core/plane_buffer.hpp"

namespace flood {

// The state of the model over one window. Closed faces, and cells outside the grid, hold zeros.
template <class T>
struct WaterPlanes {
  Plane<T> depth;          // m
  Plane<T> east;           // m2/s through a cell's east face, eastward, as scheme::with_grain
  Plane<T> south;          // the same through its south face, southward
  Plane<T> east_velocity;  // m/s
  Plane<T> south_velocity;

  static constexpr std::size_t kPlaneCount = 5;
  std::array<Plane<T>, kPlaneCount> planes() const {
    return {depth, east, south, east_velocity, south_velocity};
  }

  // From `plane(number)`, in that order.
  static WaterPlanes from(const auto& plane) {
    return {plane(0), plane(1), plane(2), plane(3), plane(4)};
  }

  WaterPlanes part(const Window& cells) const {
    return from([&](std::size_t number) { return planes()[number].part(cells); });
  }

  operator WaterPlanes<const T>() const requires(!std::is_const_v<T>) {
    return {depth, east, south, east_velocity, south_velocity};
  }
};

using Water = WaterPlanes<float>;
using WaterView = WaterPlanes<const float>;

// The depths in the middle of a step: the water has moved, and the forcing may change them.
struct Forced {
  Plane<float> depth;
  // The part of it that inflows have brought, at rest. It is negated on the grid's edge, where it
  // comes with a current (kRiverShare). Absent with none.
  Plane<float> arrived;
  // m/s that the weather adds to the east and the south faces, before friction. Absent with none.
  std::array<Plane<float>, 2> kicks;
};

// Each cell's greatest depth so far, and the time at which it first reached the arrival depth. All
// start as zeros, so that cells which stay dry cost nothing to save.
struct Peaks {
  Plane<float> greatest_depth;
  Plane<float> arrival_time;
  Plane<float> peak_time;  // these three are absent unless the problem records them
  Plane<float> time_flooded;
  // Of the greatest level above the terrain, before any breach. 0 until the cell is flooded.
  Plane<float> peak_height;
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

  Water water() const {
    return Water::from([&](Index number) { return planes_.plane(number); });
  }

 private:
  PlaneBuffer planes_;
};

}  // namespace flood
