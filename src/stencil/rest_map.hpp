// Which blocks of cells are at rest. It follows from the cells, so it is not saved.
#pragma once

#include "stencil/canvas.hpp"
#include "stencil/onsets.hpp"

namespace polder::stencil {

class RestMap {
 public:
  RestMap(const Grid& grid, const Canvas& canvas, Threads& threads)
      : grid_(grid), blocks_(grid), canvas_(canvas), threads_(threads) {}

  // Follows the canvas, and keeps what it knows of the blocks that it covered before.
  void cover_canvas();

  // These cells have been written to.
  void forget(const Box3& cells);

  struct Survey {
    const core::RawRules& rules;
    Index number = 0;  // of the leg
    Index steps = 0;
    std::vector<Box3> stirred;
  };

  // The first is for a team's pyramid, and the second for the gaps.
  Onsets survey_box(const Survey& survey, const Box3& box);
  Onsets survey_staircases(const Survey& survey, std::span<const Box3> flights);

  // What survey_box() has newly found at rest moves at step 0 in here.
  const Onsets& settling() const { return settling_; }

 private:
  // What the last look found. A block that rested is stale once a change may have reached it.
  enum class Block : std::uint8_t { kMoved, kRests, kStale };

  Block& operator[](const Point3& block) { return found_[ordinal_in(covered_, block)]; }
  Onsets spread_from(std::vector<Point3> moving, const Survey& survey);

  Grid grid_;
  Blocks blocks_;
  const Canvas& canvas_;
  Threads& threads_;
  Box3 covered_;
  std::vector<Block> found_;
  Onsets settling_{grid_};
};

}  // namespace polder::stencil
