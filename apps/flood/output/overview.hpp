#pragma once

#include <cstdint>
#include <vector>

#include "core/results.hpp"

namespace flood {

// The ground and the greatest depth of a grid, shrunk to at most kLongestSide patches a side.
class Overview {
 public:
  static constexpr Index kLongestSide = 1400;

  // A square of cells.
  struct Patch {
    double bed_sum = 0;
    std::int32_t ground_cells = 0;
    float depth = 0;  // the greatest, so that a narrow river does not fade away

    bool has_ground() const { return ground_cells > 0; }
    double bed() const { return bed_sum / static_cast<double>(ground_cells); }
  };

  // Of the patches that hold `cells`.
  Overview(const Window& grid, const Window& cells);

  void add(const FinalCells& cells);

  // An overview of a part goes into one of the whole as bytes. Sums depend on the order of the
  // parts.
  std::string bytes() const;
  void add(const Window& cells, std::string_view bytes);

  Index cells_per_patch() const { return cells_per_patch_; }
  const Window& window() const { return window_; }
  const Patch& at(Index row, Index column) const {
    return *Plane<const Patch>{patches_.data(), window_}.at(row, column);
  }

  // Cells that were ever at least kLeastShownDepth deep.
  Index flooded_cells() const { return flooded_cells_; }

 private:
  Window patches_of(const Window& cells) const;

  Index cells_per_patch_;
  Window window_;
  std::vector<Patch> patches_;
  Index flooded_cells_ = 0;
};

// Rain wets every cell, so a thinner film is not drawn.
inline constexpr float kLeastShownDepth = 0.01F;

}  // namespace flood
