// What a scenario says of the air above the water, and of the Earth's turning.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "core/series.hpp"
#include "core/window.hpp"

namespace flood {

inline constexpr double kStandardPressure = 1013.25;  // hPa

struct GlobePlace {
  float sine_of_latitude = 0;
  float north_x = 0;  // the way to the true north on the map, with a length of 1
  float north_y = 1;
};

// A quantity on a grid of its own at several times, which is read only where and when it is needed.
struct AirGrids {
  std::vector<double> times;  // at least two. They rise, and cover the run
  double pixel_size = 1;      // in cells

  // Row by row, at the cells whose row and column are `spacing` times those of `nodes`. These may
  // lie up to `spacing` beyond the grid. Throws InputError.
  std::function<std::vector<float>(std::size_t time, const Window& nodes, Index spacing)> read;

  // Set if it is a wind along its own x or y. Its north is then the way of that y.
  std::function<GlobePlace(Index row, Index column)> axes;
};

struct AirValue {
  Series series = Series::constant(0);  // the same everywhere
  std::optional<AirGrids> grids;        // if set, replace the series
};

// At 10 m above the water.
struct Wind {
  // In m/s towards the true east and north. If polar, the speed, and the degrees from the true
  // north whence it blows.
  std::array<AirValue, 2> parts;
  bool is_polar = true;
  std::optional<float> drag;  // if set, replaces Garratt's law
};

struct AirPlan {
  std::optional<Wind> wind;
  std::optional<AirValue> pressure;  // hPa at sea level
  bool has_coriolis = false;
  std::function<GlobePlace(Index row, Index column)> globe = [](Index, Index) {
    return GlobePlace();
  };

  bool acts() const { return wind || pressure || has_coriolis; }
};

// Of an AirPlan, which may be constant.
void for_each_value(auto& plan, const auto& visit) {
  if (plan.wind) std::ranges::for_each(plan.wind->parts, visit);
  if (plan.pressure) visit(*plan.pressure);
}

}  // namespace flood
