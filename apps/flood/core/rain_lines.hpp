#pragma once

#include <array>

#include "core/kernel.hpp"
#include "core/problem.hpp"

namespace flood {

struct Shower;

// What a shower brings to each cell of a row, as the `before` and `more` of scheme::due_at.
struct RainLine {
  std::int32_t* before;
  std::int32_t* more;
};

// Some rows that get the same line.
struct RainBand {
  Index bottom;
  bool is_wet;
};

// Those lines for the rows of a panel. Each strip's part is set anew only where a band begins.
class RainLines {
 public:
  static constexpr Index kMostColumns = kernel::kMostColumns + 1;

  // The shower must outlive it.
  RainLines(const Shower& shower, const Window& panel);

  // Makes them those of this row.
  RainBand go_to(Index row) { return row >= top_ && row < band_.bottom ? band_ : enter(row); }

  // There are zeros for a line of the cache on either side of the panel.
  RainLine from(Index column) {
    const Index at = kLineCells + column - panel_.left;
    return {&before_[at], &more_[at]};
  }

 private:
  RainBand enter(Index row);

  const Shower& shower_;
  Window panel_;
  Index top_;
  RainBand band_;  // from the top on, of all strips
  std::array<RainBand, kMostColumns / kStripColumns + 2> strips_{};
  std::array<std::int32_t, kMostColumns + 2 * kLineCells> before_;
  std::array<std::int32_t, kMostColumns + 2 * kLineCells> more_;
};

}  // namespace flood
