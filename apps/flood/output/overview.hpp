#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "core/results.hpp"

namespace flood {

// The ground of a grid and a value, such as the greatest depth, shrunk to about as many
// patches as the map has pixels.
class Overview {
 public:
  static constexpr Index kLongestSide = 1400;
  static constexpr Index kGreatestHeight = 1000;

  static constexpr float kNormalWater = std::numeric_limits<float>::min();

  // A square of cells.
  struct Patch {
    double bed_sum = 0;
    std::int32_t ground_cells = 0;
    // The greatest on land, so that a narrow flood does not fade away, or else kNormalWater if
    // there is any.
    float value = 0;

    bool has_ground() const { return ground_cells > 0; }
    double bed() const { return bed_sum / static_cast<double>(ground_cells); }
  };

  // Of the patches that hold `cells`.
  Overview(const Window& grid, const Window& cells);

  // Of the whole grid, for parts like this one. A save may hold those of an earlier release.
  static Overview for_parts(const Window& grid, std::string_view bytes);

  // Land with a value below `least` has none, and from `counted` on it is flooded. `normal_water`
  // is row by row for the bed's window, and 0 on land.
  void add(const Plane<const float>& bed, const Plane<const float>& values,
           std::span<const float> normal_water, float least, float counted);

  // An overview of a part goes into one of the whole as bytes. Sums depend on the order of the
  // parts.
  std::string bytes() const;
  void add(const Window& cells, std::string_view bytes);

  Index cells_per_patch() const { return cells_per_patch_; }
  const Window& window() const { return window_; }
  const Patch& at(Index row, Index column) const {
    return *Plane<const Patch>{patches_.data(), window_}.at(row, column);
  }

  Index flooded_cells() const { return flooded_cells_; }

 private:
  Overview(Index cells_per_patch, const Window& cells);

  Window patches_of(const Window& cells) const;

  Index cells_per_patch_;
  Window window_;
  std::vector<Patch> patches_;
  Index flooded_cells_ = 0;
};

// Rain wets every cell, so a thinner film is not drawn.
inline constexpr float kLeastShownDepth = 0.01F;

}  // namespace flood
