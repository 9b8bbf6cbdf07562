#pragma once

#include <memory>

#include "core/rain_lines.hpp"

namespace flood {

// The rates of one period of a grid, laid over the cells. It is cut into tiles, and holds only
// those on which it rains.
class RainMap {
 public:
  // Of at least these cells. It reads only the tiles that `known`, of the same period, lacks.
  // Throws InputError.
  RainMap(const RainGrid& rain, std::size_t period, const Window& cells, const RainMap* known);

  bool covers(const Window& cells) const { return ((cells & rained_on_) | cells_) == cells_; }
  std::vector<Window> wet() const;

  // As Shower::set_line, into a line of zeros. The times count from the period's start.
  RainBand set_line(double from, double until, const Window& cells, const RainLine& line) const;

  struct Tile;

 private:
  std::size_t tile_at(Index row, Index column) const;

  Window rained_on_;
  Window cells_;
  std::vector<std::shared_ptr<const Tile>> tiles_;  // row by row, and null if dry
};

// Reads all that the grid has for these cells, so that a hole in the last hour stops a forecast
// before its first step. Throws InputError.
void check_rain_grid(const RainGrid& rain, const Window& cells);

// Has the same outcome, for the cells of many machines. It may read pixels beside them, and so
// takes time by the pixels and not by the cells.
void check_wide_rain_grid(const RainGrid& rain, const Window& cells);

}  // namespace flood
