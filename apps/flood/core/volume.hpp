#pragma once

#include <cstdint>

namespace flood {

// A sum of depths in fixed point. Integer sums are exact in any order, so the water balance does
// not depend on how the grid is cut.
using Volume = __int128;

inline constexpr float kVolumeUnitsPerMetre = 0x1p40F;

inline Volume volume_of(float depth) {
  return static_cast<std::int64_t>(depth * kVolumeUnitsPerMetre);
}

inline double cubic_metres(Volume volume, double cell_size) {
  return static_cast<double>(volume) / kVolumeUnitsPerMetre * cell_size * cell_size;
}

// A step's part of a running total of depth, in grains. The total may wrap.
struct Grains {
  std::int32_t before = 0;
  std::int32_t more = 0;

  static Grains between(std::int64_t from, std::int64_t until) {
    return {static_cast<std::int32_t>(from), static_cast<std::int32_t>(until - from)};
  }
};

// What the forcing has moved.
struct Volumes {
  Volume inflow = 0;
  Volume rain = 0;
  Volume level = 0;
  Volume outflow = 0;
  Volume infiltration = 0;

  bool operator==(const Volumes&) const = default;
  void operator+=(const Volumes& more) {
    inflow += more.inflow;
    rain += more.rain;
    level += more.level;
    outflow += more.outflow;
    infiltration += more.infiltration;
  }
};

// The water balance since time 0.
struct Totals {
  Volume initial = 0;
  Volume stored = 0;
  Volumes moved;
};

}  // namespace flood
