#pragma once

#include <span>
#include <vector>

#include "core/clock.hpp"
#include "core/ground.hpp"
#include "core/rain.hpp"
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
    std::vector<Grains> inflows;  // the depth that each adds
    std::vector<Shower> showers;
    std::vector<float> levels;  // at the points of all levels
  };

  // It may be applied only to `cells`. Throws InputError.
  Dose dose(const Tick& tick, const Window& cells);

  // Changes the depth in `box`, and returns what it has moved there.
  Volumes apply(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                const Window& box) const;

  // The windows in which these doses may change a dry cell that is under no mask.
  std::vector<Window> stirred(std::span<const Dose> doses) const;

 private:
  struct Supply {
    RunningTotal volume;
    double area;  // that it is spread over
    Window bounds;
  };

  struct HeldEdge {
    Window cells;
    std::vector<CoastPlace> places;  // of each
  };

  Volume drain(Edge edge, float continuity, const GroundView& ground, const Plane<float>& depth,
               const Window& box) const;
  Volume hold_levels(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                     const Window& box) const;

  const Problem& problem_;
  std::vector<Supply> supplies_;  // by inflow
  Rainfall rainfall_;
  std::vector<HeldEdge> held_edges_;
};

}  // namespace flood
