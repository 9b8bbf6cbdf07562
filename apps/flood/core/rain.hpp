#pragma once

#include <memory>
#include <vector>

#include "core/clock.hpp"
#include "core/ground.hpp"
#include "core/patchwork.hpp"
#include "core/rain_map.hpp"
#include "core/volume.hpp"

namespace flood {

// A time in which no rate changes, of all rain boxes or of one grid.
struct Spell {
  double from = 0;
  double until = 0;
  std::shared_ptr<const Patchwork> patchwork;  // of the boxes
  std::vector<Accrual> falls;                  // by box, in m
  std::optional<RainMap> map;                  // of a grid
  std::vector<Window> wet;                     // around the cells on which it rains
};

// The part of a spell that falls in one step.
struct Shower {
  std::shared_ptr<const Spell> spell;
  double from = 0;
  double until = 0;

  // For the first row of these cells, which lie in one strip. The line begins at their left.
  RainBand set_line(const Window& cells, const RainLine& line) const;

  // Adds to the depths in `box`, and returns how much.
  Volume fall(const GroundView& ground, const Plane<float>& depth, const Window& box) const;
};

// All of a problem's rain. It holds the present spells, and of a grid only what falls on the cells.
class Rainfall {
 public:
  explicit Rainfall(const Problem& problem);

  // They may fall only on `cells`. Throws InputError.
  std::vector<Shower> showers(const Tick& tick, const Window& cells);

 private:
  Spell spell_of_boxes(double time) const;
  Spell spell_of_grid(std::size_t grid, double time, const Window& cells) const;

  const Problem& problem_;
  std::vector<RunningTotal> totals_;  // by box

  std::shared_ptr<const Patchwork> boxes_;
  std::vector<std::shared_ptr<const Spell>> spells_;  // of the boxes, and then of each grid
};

void check_rain_grids(const Problem& problem, const Window& cells);  // as check_rain_grid

}  // namespace flood
