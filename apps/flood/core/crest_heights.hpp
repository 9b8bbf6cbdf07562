#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "core/problem.hpp"

namespace flood {

struct Cell {
  Index row = 0;
  Index column = 0;
};

// The crests of the levees in and around a window.
class CrestHeights {
 public:
  enum class Gates : std::uint8_t { kAtTheirHighest, kLeftOut };

  CrestHeights(const Problem& problem, const Window& cells, Gates gates);

  // Between two cells that touch. Across a corner, it is the lower of the two ways round. Where
  // there is none, it is below all ground.
  double between(const Cell& one, const Cell& other) const;

 private:
  double height(Index row, Index column, bool is_south) const;
  std::size_t index_of(const Cell& cell) const;
  bool is_at_crest(const Cell& cell) const;

  Window window_;
  std::vector<bool> is_at_crest_;  // spares most cells the search
  std::map<std::tuple<Index, Index, bool>, double> heights_;
};

}  // namespace flood
