#pragma once

#include <span>
#include <vector>

#include "core/problem.hpp"

namespace flood {

// Which cells lie under which of many patches, in a form that costs a box of cells only what lies
// in it. The columns are cut into strips, and each strip into bands of rows that are alike.
class Patchwork {
 public:
  struct Run {
    Index left = 0;
    Index right = 0;
    std::size_t patch = 0;
  };
  struct Band {
    Index bottom = 0;  // it begins where the one before ends
    std::vector<Run> runs;
  };

  // Each box is a patch. They may overlap.
  explicit Patchwork(std::span<const Window> boxes);

  const Window& cells() const { return cells_; }  // around all patches

  // For one of cells(). The bands below follow it in memory.
  const Band* band_at(Index row, Index column) const;

 private:
  void make_strips();
  Window strip_cells(std::size_t strip) const;
  std::size_t strip_at(Index column) const;

  Window cells_;
  std::vector<std::vector<Band>> strips_;
};

}  // namespace flood
