// Wind, air pressure and the Earth's turning. They vary slowly from cell to cell, so they are found
// on a lattice of cells, and are bilinear between its nodes (journal/flood-surge.md).
#pragma once

#include <map>
#include <memory>

#include "core/clock.hpp"

namespace flood {

// The height of sea water that weighs what so many hPa have over the standard pressure.
float head_of(double pressure);

// The air over some cells in one step.
class Weather {
 public:
  // What it does at a node in that step.
  struct Push {
    float east = 0;  // m2/s that the wind adds to the flow
    float south = 0;
    float head = 0;  // m, of the pressure above the standard one
    float turn = 0;  // radians by which a current veers to its right
  };

  Index spacing() const { return spacing_; }  // of the nodes, in cells. A power of two
  Push at_node(Index row, Index column) const;
  float head_at_cell(Index row, Index column) const;

 private:
  friend class Air;

  struct Value {
    double at(std::size_t node, bool is_direction = false) const;

    std::shared_ptr<const std::vector<float>> before;  // by node, if it has grids
    std::shared_ptr<const std::vector<float>> after;
    double share = 0;
    double everywhere = 0;  // or else
  };

  std::size_t number_of(Index row, Index column) const;

  const AirPlan* plan_ = nullptr;
  Index spacing_ = 1;
  Window nodes_;
  double seconds_ = 0;
  std::array<Value, 2> wind_;
  Value pressure_;
  std::shared_ptr<const std::vector<GlobePlace>> globe_;
};

// Holds the grids around the present time, and of those only the part over the cells.
class Air {
 public:
  explicit Air(const AirPlan& plan);

  // Null if the plan does not act. Throws InputError.
  std::shared_ptr<const Weather> weather(const Tick& tick, const Window& cells);

 private:
  using Grids = std::map<std::size_t, std::shared_ptr<const std::vector<float>>>;  // by time

  void cover(const Window& cells);
  Weather::Value value_of(const AirValue& value, double time, bool is_direction);

  const AirPlan& plan_;
  Index spacing_;
  Window nodes_;
  std::shared_ptr<const std::vector<GlobePlace>> globe_;
  std::map<const AirValue*, Grids> grids_;
};

// Of the nodes at which a run reads these grids. Finer grids beside them make it less.
Index widest_spacing_for(const AirGrids& grids);
Window nodes_around(const Window& cells, Index spacing);

// Reads all that a run on these cells needs between two times. Throws InputError.
void check_air_grids(const AirGrids& grids, const Window& cells, double from, double until);

}  // namespace flood
