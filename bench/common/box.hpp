#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace bench {

using Index = std::int64_t;

// Planes, rows and columns. A flat grid has one plane.
using Triple = std::array<Index, 3>;
inline constexpr std::size_t kAxes = 3;

// A half-open box of cells.
struct Box {
  Triple begin{};
  Triple end{};

  Index extent(std::size_t axis) const { return std::max<Index>(end[axis] - begin[axis], 0); }
  Index size() const { return extent(0) * extent(1) * extent(2); }
  bool empty() const { return size() == 0; }

  Box grown(Index cells) const {
    if (empty()) return {};
    return {{begin[0] - cells, begin[1] - cells, begin[2] - cells},
            {end[0] + cells, end[1] + cells, end[2] + cells}};
  }

  Box operator&(const Box& other) const {
    Box common;
    for (std::size_t axis = 0; axis < kAxes; ++axis) {
      common.begin[axis] = std::max(begin[axis], other.begin[axis]);
      common.end[axis] = std::min(end[axis], other.end[axis]);
    }
    return common;
  }

  Box between(std::size_t axis, Index from, Index to) const {
    Box part = *this;
    part.begin[axis] = from;
    part.end[axis] = to;
    return part;
  }
};

// Calls `visit(z, y)` for each row.
void for_each_row(const Box& box, auto visit) {
  if (box.empty()) return;
  for (Index z = box.begin[0]; z < box.end[0]; ++z) {
    for (Index y = box.begin[1]; y < box.end[1]; ++y) visit(z, y);
  }
}

// Calls `visit` with boxes that tile the cells of `box` outside `hole`, on rows as long as can be.
void for_each_part(Box box, Box hole, auto visit) {
  if (box.empty()) return;
  hole = hole & box;
  if (hole.empty()) return visit(box);
  for (std::size_t axis = 0; axis < kAxes; ++axis) {
    for (const Box& part : {box.between(axis, box.begin[axis], hole.begin[axis]),
                            box.between(axis, hole.end[axis], box.end[axis])}) {
      if (!part.empty()) visit(part);
    }
    box = box.between(axis, hole.begin[axis], hole.end[axis]);
  }
}

// Somebody else's values, addressed by the grid's own indices.
struct Field {
  float* first = nullptr;  // the value at `origin`
  Triple origin{};
  Index row_stride = 0;
  Index plane_stride = 0;

  float* at(Index z, Index y, Index x) const {
    return first + (z - origin[0]) * plane_stride + (y - origin[1]) * row_stride + (x - origin[2]);
  }
};

}  // namespace bench
