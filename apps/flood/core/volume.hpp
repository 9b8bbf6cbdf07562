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
template <class Count>
struct GrainsOf {
  Count before = 0;
  Count more = 0;

  static GrainsOf between(std::int64_t from, std::int64_t until) {
    return {static_cast<Count>(from), static_cast<Count>(until - from)};
  }
};

// Enough for rain. An inflow can add over 1,024 m to a cell in a step that is then taken back.
using Grains = GrainsOf<std::int32_t>;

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
