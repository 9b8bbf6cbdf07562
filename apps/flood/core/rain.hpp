#pragma once

#include <memory>
#include <vector>

#include "core/clock.hpp"
#include "core/ground.hpp"
#include "core/patchwork.hpp"
#include "core/volume.hpp"

namespace flood {

// A time in which no rate changes, of all rain boxes or of one grid.
struct Spell {
  double from = 0;
  double until = 0;
  std::shared_ptr<const Patchwork> patchwork;
  std::vector<Accrual> falls;  // by patch, in m
  std::vector<Window> wet;     // around the patches on which it rains
};

// The part of a spell that falls in one step.
struct Shower {
  std::shared_ptr<const Spell> spell;
  double from = 0;
  double until = 0;

  // Adds to the depths in `box`, and returns how much.
  Volume fall(const GroundView& ground, const Plane<float>& depth, const Window& box) const;
};

// All of a problem's rain. It holds the present spells, and of a grid only the pixels that are
// near.
class Rainfall {
 public:
  explicit Rainfall(const Problem& problem);

  // They may fall only on `cells`. Throws InputError.
  std::vector<Shower> showers(const Tick& tick, const Window& cells);

 private:
  Spell spell_of_boxes(double time) const;
  Spell spell_of_grid(std::size_t grid, double time);

  const Problem& problem_;
  std::vector<RunningTotal> totals_;  // by box

  // The boxes, and then each grid.
  struct Source {
    std::shared_ptr<const Patchwork> patchwork;
    std::shared_ptr<const Spell> spell;
  };
  std::vector<Source> sources_;
  Window held_;  // by the grids' patchworks
};

// Reads all that the grids of rain have for these cells, so that a hole in the last hour stops a
// forecast before its first step. Throws InputError.
void check_rain_grid(const RainGrid& rain, const Window& cells);
void check_rain_grids(const Problem& problem, const Window& cells);

}  // namespace flood
