#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace flood {

using Index = std::int64_t;

// A half-open rectangle of cells. Row 0 is the northernmost, and column 0 the westernmost.
struct Window {
  Index top = 0;
  Index left = 0;
  Index bottom = 0;
  Index right = 0;

  Index rows() const { return std::max<Index>(bottom - top, 0); }
  Index columns() const { return std::max<Index>(right - left, 0); }
  std::size_t size() const { return static_cast<std::size_t>(rows() * columns()); }
  bool empty() const { return bottom <= top || right <= left; }

  bool contains(Index row, Index column) const {
    return row >= top && row < bottom && column >= left && column < right;
  }

  // With so many more cells on each side.
  Window grown(Index cells) const {
    return empty() ? Window{} : Window{top - cells, left - cells, bottom + cells, right + cells};
  }

  Window shifted(Index down, Index across) const {
    return {top + down, left + across, bottom + down, right + across};
  }

  Window operator&(const Window& other) const {
    const Window common{std::max(top, other.top), std::max(left, other.left),
                        std::min(bottom, other.bottom), std::min(right, other.right)};
    return common.empty() ? Window{} : common;
  }

  // The least window that holds both.
  Window operator|(const Window& other) const {
    if (empty() || other.empty()) return empty() ? other : *this;
    return {std::min(top, other.top), std::min(left, other.left), std::max(bottom, other.bottom),
            std::max(right, other.right)};
  }

  Window rows_between(Index from, Index to) const { return *this & Window{from, left, to, right}; }

  // The parts above, left of, right of and below a hole. Any may be empty.
  std::array<Window, 4> around(const Window& hole) const {
    const Window gap = hole & *this;
    if (gap.empty()) return {*this};
    return {Window{top, left, gap.top, right}, Window{gap.top, left, gap.bottom, gap.left},
            Window{gap.top, gap.right, gap.bottom, right}, Window{gap.bottom, left, bottom, right}};
  }

  bool operator==(const Window&) const = default;
};

// Calls `action(row, column)` for each cell, row by row.
template <class Action>
void for_each_cell(const Window& window, Action action) {
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index column = window.left; column < window.right; ++column) action(row, column);
  }
}

// Whole rows of a window, few enough to be read in little memory.
inline std::vector<Window> bands_of(const Window& window) {
  constexpr Index kCellsAtOnce = 1 << 18;
  const Index rows = kCellsAtOnce / (window.columns() + 1) + 1;
  std::vector<Window> bands;
  for (Index top = window.top; !window.empty() && top < window.bottom; top += rows)
    bands.push_back(window.rows_between(top, top + rows));
  return bands;
}

// Somebody else's row-major values for a window, addressed by the grid's own rows and columns.
template <class T>
struct Plane {
  T* data = nullptr;  // the value at (window.top, window.left)
  Window window;
  Index stride = window.columns();

  T* at(Index row, Index column) const {
    return data + (row - window.top) * stride + (column - window.left);
  }

  Plane part(const Window& cells) const {
    const Window common = window & cells;
    return {common.empty() ? data : at(common.top, common.left), common, stride};
  }

  operator Plane<const T>() const requires(!std::is_const_v<T>) { return {data, window, stride}; }
};

template <class From, class To>
void copy_overlap(const Plane<From>& from, const Plane<To>& to) {
  const Window cells = from.window & to.window;
  for (Index row = cells.top; row < cells.bottom; ++row)
    std::copy_n(from.at(row, cells.left), cells.columns(), to.at(row, cells.left));
}

}  // namespace flood
