#pragma once

#include <span>
#include <vector>

#include "core/clock.hpp"
#include "core/ground.hpp"
#include "core/volume.hpp"

namespace flood {

// Inflows, rain, infiltration, outflows and held levels, applied in that order after the water has
// moved. Each looks at one cell's depth alone, so none widens a step's reach.
class Forcing {
 public:
  explicit Forcing(const Problem& problem);

  // What the sources do in one tick.
  struct Dose {
    Tick tick;
    float continuity = 0;       // dt / dx
    std::vector<float> depths;  // that each inflow and then each rain adds
    std::vector<float> levels;
  };
  Dose dose(const Tick& tick) const;

  // Changes the depth in `box`, and returns what it has moved there.
  Volumes apply(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                const Window& box) const;

  // The windows in which these doses may change a dry cell that is under no mask.
  std::vector<Window> stirred(std::span<const Dose> doses) const;

 private:
  // An inflow or a rain.
  struct Supply {
    Supply(Volume Volumes::*account, const Series& series, double area,
           std::span<const Window> cells);

    double depth_until(double time) const;

    Volume Volumes::*account;
    const Series* series;
    double area;  // that the series is spread over
    std::span<const Window> cells;
    Window bounds;
    std::vector<double> totals;  // the series' integral from 0 to each of its times
  };

  Volume drain(Edge edge, float continuity, const GroundView& ground, const Plane<float>& depth,
               const Window& box) const;
  Volume hold_levels(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                     const Window& box) const;

  const Problem& problem_;
  std::vector<Supply> supplies_;
};

}  // namespace flood
