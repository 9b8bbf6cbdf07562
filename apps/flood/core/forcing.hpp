#pragma once

#include <span>
#include <vector>

#include "core/air.hpp"
#include "core/clock.hpp"
#include "core/drains.hpp"
#include "core/ground.hpp"
#include "core/open_edges.hpp"
#include "core/rain.hpp"
#include "core/scheme.hpp"
#include "core/volume.hpp"

namespace flood {

// Inflows, rain, infiltration, outflows, open edges and held levels, applied in that order after
// the water has moved. A box also forces the cells east and south of it, so a cell's forcing may
// read only the old water and the ground of that cell and of those to its west, north and
// north-west.
class Forcing {
 public:
  explicit Forcing(const Problem& problem);

  // What the sources do in one tick.
  struct Dose {
    Tick tick;
    scheme::Coefficients step;
    std::vector<GrainsOf<std::int64_t>> inflows;  // the depth that each adds
    std::vector<Shower> showers;
    std::shared_ptr<const Drains> drains;
    std::vector<float> levels;               // at the points of all levels
    std::shared_ptr<const Weather> weather;  // null with no wind, pressure or Coriolis
    OpenEdges::Rivers rivers;
  };

  // It may be applied only to `cells`. Throws InputError.
  Dose dose(const Tick& tick, const Window& cells);

  // Whether any water arrives at rest in these cells.
  bool feeds(const Dose& dose, const Window& cells) const;

  // Whether nothing acts on these cells but at most one shower, unless they are under a mask.
  bool only_rains(const Dose& dose, const Window& cells) const;

  // Changes the depth in `box`, and returns what it has moved there. Where it feeds, it adds to
  // what has arrived. It sets the open edges' nodes in `stepped`. Throws InputError.
  Volumes apply(const Dose& dose, const GroundView& ground, const Nodes& nodes,
                const WaterView& old, const Forced& forced, const Window& box,
                const Window& stepped) const;

  void for_each_held(const GroundView& ground, const Window& box,
                     const std::function<void(Index row, Index column)>& action) const;

  // Held water is still, or a jet could feed itself. This closes the box's faces between held
  // cells.
  void still_held_faces(const GroundView& ground, const Water& next, const Window& box) const;

  // The windows in which these doses may change a dry cell that is under no mask.
  std::vector<Window> stirred(std::span<const Dose> doses) const;

  // A window that holds those parts of them which are in `cells`.
  Window stirred_in(const Dose& dose, const Window& cells) const;

 private:
  struct Supply {
    RunningTotal volume;
    std::optional<double> area;  // that it is spread over, once it has been near
    Window bounds;
  };

  void for_each_source(std::span<const Dose> doses, const auto& action) const;
  bool is_held(const GroundView& ground, Index row, Index column) const;
  float depth_at_level(const Dose& dose, const GroundView& ground, CoastPlace place, Index row,
                       Index column) const;
  Volume hold_levels(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                     const Window& box) const;

  const Problem& problem_;
  std::vector<Supply> supplies_;  // by inflow
  Rainfall rainfall_;
  Outflows outflows_;
  Air air_;
  std::vector<LevelEdge> held_edges_;
  OpenEdges open_edges_;
  // By point, 1 if its level follows the air's pressure, or else 0. Empty if none does.
  std::vector<float> follows_pressure_;
};

}  // namespace flood
