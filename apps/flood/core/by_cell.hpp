#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "core/window.hpp"

namespace flood {

// Things that each have a `row` and a `column`, sorted so that those in a window are quickly found.
template <class T>
class ByCell {
 public:
  ByCell() = default;
  explicit ByCell(std::vector<T> things) : things_(std::move(things)) {
    std::ranges::stable_sort(things_, {}, cell_of);
  }

  // Row by row. Those of one cell keep their order.
  void for_each_in(const Window& cells, const auto& action) const {
    auto next = things_.begin();
    const auto skip_to = [&](Index row) {
      next = std::ranges::lower_bound(next, things_.end(), std::pair(row, cells.left), {}, cell_of);
    };
    for (skip_to(cells.top); next != things_.end() && next->row < cells.bottom;) {
      if (cells.contains(next->row, next->column)) {
        action(*next++);
      } else {
        skip_to(next->column < cells.left ? next->row : next->row + 1);
      }
    }
  }

 private:
  static std::pair<Index, Index> cell_of(const T& thing) { return {thing.row, thing.column}; }

  std::vector<T> things_;
};

}  // namespace flood
