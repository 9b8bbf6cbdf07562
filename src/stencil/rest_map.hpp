// Which blocks of cells a leg can leave alone, and for how long. It follows from the cells, so it
// is not saved.
#pragma once

#include <limits>

#include "stencil/canvas.hpp"

namespace polder::stencil {

class RestMap {
 public:
  explicit RestMap(const Grid& grid);

  // Keeps what it knows of the blocks that it covered before.
  void cover(const Box3& cells);

  // These cells have been written to.
  void forget(const Box3& cells);

  // These work out when each block can first change in the next steps. Until then it has the same
  // values in both buffers. The first is for a team's pyramid, and the second for the gaps.
  struct Survey {
    const Canvas& canvas;
    const core::RawRules& rules;
    Index steps = 0;
    std::vector<Box3> stirred;
  };
  void survey_box(const Survey& survey, const Box3& box, Threads& threads);
  void survey_staircases(const Survey& survey, std::span<const Box3> flights, Threads& threads);

  // The parts of `box` that take that step of the surveyed ones.
  void find_moving(const Box3& box, Index step, std::vector<Box3>& parts) const;

  // For how much of the surveyed steps the cells of `box` are stepped, from 0 to 1.
  double moving_share(const Box3& box) const;

 private:
  static constexpr Index kNever = std::numeric_limits<std::int32_t>::max();

  struct Block {
    bool is_known_to_rest = false;
    std::int32_t onset = 0;
  };

  Box3 blocks_over(const Box3& cells) const;
  Box3 cells_of(const Box3& blocks) const;
  Block& operator[](const Point3& block) { return blocks_[ordinal_in(covered_, block)]; }
  const Block& operator[](const Point3& block) const {
    return blocks_[ordinal_in(covered_, block)];
  }
  bool begin(const Survey& survey);
  void finish(const Survey& survey);
  void spread_onsets(std::size_t axis);

  Grid grid_;
  Point3 block_size_;
  Box3 covered_;
  std::vector<Block> blocks_;
  Index steps_ = 0;
  bool all_move_ = true;
};

}  // namespace polder::stencil
