#pragma once

#include <optional>
#include <span>
#include <vector>

#include "core/crest_heights.hpp"
#include "core/window.hpp"

namespace flood {

// Calls `action(cell)` for the eight cells around one, those that share a side with it first.
template <class Action>
void for_each_neighbour(const Cell& cell, Action action) {
  for (const Cell& way : {Cell{-1, 0}, {1, 0}, {0, -1}, {0, 1}, {-1, -1}, {-1, 1}, {1, -1}, {1, 1}})
    action(Cell{cell.row + way.row, cell.column + way.column});
}

// The height of the crest between two cells that touch, if it stands above the ground of both.
std::optional<float> crest_between(const Cell& one, const Cell& other,
                                   const Plane<const float>& bed, const CrestHeights& crests);

// The ways by which rain on a window's ground would run to some mouths, once it has filled every
// hollow. The window's outermost cells must be walls. The bed must outlive this.
class Drainage {
 public:
  Drainage(const Plane<const float>& bed, const CrestHeights& crests, std::span<const Cell> mouths);

  // How many cells drain through this one.
  Index area(const Cell& cell) const { return areas_[index_of(cell)]; }

  // Upstream from a mouth, by the branch that stays low the longest: a river may drain less of a
  // clipped terrain than its tributary does. It ends before the small headwaters, which climb the
  // valley's sides.
  std::vector<Cell> main_stream(const Cell& mouth, std::size_t most_cells) const;

 private:
  std::int32_t index_of(const Cell& cell) const {
    return static_cast<std::int32_t>((cell.row - window_.top) * window_.columns() + cell.column -
                                     window_.left);
  }

  template <class Action>
  void for_each_branch(const Cell& cell, Action action) const;
  std::vector<Cell> lowest_way(const Cell& mouth, std::size_t most_cells) const;

  Plane<const float> bed_;
  Window window_;
  std::vector<std::int32_t> downstream_;  // a mouth's is itself
  std::vector<std::int32_t> areas_;
};

}  // namespace flood
