// Indices and boxes. The last dimension is contiguous in memory, so in 2-D a point is {row,
// column}.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace polder {

using Index = std::int64_t;

template <std::size_t N>
struct Point {
  static_assert(N >= 1 && N <= 3, "arrays have one to three dimensions");

  constexpr Point() = default;
  template <std::integral... I>
  constexpr Point(I... indices) requires(sizeof...(I) == N) : at{static_cast<Index>(indices)...} {}

  constexpr Index& operator[](std::size_t dimension) { return at[dimension]; }
  constexpr Index operator[](std::size_t dimension) const { return at[dimension]; }
  bool operator==(const Point&) const = default;

  std::array<Index, N> at{};
};

// The points from `begin` up to but not including `end`, as in Box<2>{{y0, x0}, {y1, x1}}.
template <std::size_t N>
struct Box {
  Point<N> begin;
  Point<N> end;

  constexpr Index extent(std::size_t d) const { return std::max<Index>(end[d] - begin[d], 0); }
  constexpr Index size() const {
    Index cells = 1;
    for (std::size_t d = 0; d < N; ++d) cells *= extent(d);
    return cells;
  }
  constexpr bool empty() const {
    for (std::size_t d = 0; d < N; ++d)
      if (end[d] <= begin[d]) return true;
    return false;
  }
  constexpr bool contains(const Point<N>& point) const {
    for (std::size_t d = 0; d < N; ++d)
      if (point[d] < begin[d] || point[d] >= end[d]) return false;
    return true;
  }
  constexpr bool covers(const Box& other) const {
    return other.empty() || intersection(*this, other) == other;
  }
  bool operator==(const Box&) const = default;

  friend constexpr Box intersection(Box a, const Box& b) {
    for (std::size_t d = 0; d < N; ++d) {
      a.begin[d] = std::max(a.begin[d], b.begin[d]);
      a.end[d] = std::min(a.end[d], b.end[d]);
    }
    return a;
  }
};

// An array's indices, and how they are cut into one tile for each worker that shares it.
template <std::size_t N>
struct Layout {
  Box<N> bounds;  // need not start at 0

  // For each dimension, the indices at which a new tile starts, in order. Workers take the tiles in
  // row-major order, and any that are left over own nothing. Without cuts, the array is cut into
  // even blocks, level by level, so that every group owns a box.
  std::array<std::vector<Index>, N> cuts{};

  // Cuts the first dimension alone, as evenly as it goes.
  static Layout strips(const Box<N>& bounds, int count) {
    Layout layout{bounds};
    const Index rows = bounds.extent(0);
    for (int i = 1; i < count; ++i)
      layout.cuts[0].push_back(bounds.begin[0] + rows / count * i + rows % count * i / count);
    return layout;
  }
};

// How many cells around its tile a worker sees, for each of the array's dimensions, corners
// included. Halo{{1, 0}, {2, 0}} is one row above and two below. Cells outside the array are zero,
// unless their dimension is periodic: then they show the cells at its other end.
struct Halo {
  std::vector<Index> before;  // one width for each dimension, or one for all, or none
  std::vector<Index> after;
  std::vector<bool> periodic{};  // likewise
};

inline Halo halo(Index width) { return {{width}, {width}}; }
inline Halo periodic_halo(Index width) { return {{width}, {width}, {true}}; }

// Who may use get, put and their kin. Views, halos and transfers work on every array.
enum class Access : std::uint8_t {
  kOpen,       // any worker, at any index; boundaries above the pod copy the pages that changed
  kOpenInPod,  // a worker, at the indices that its own pod holds
  kClosed,     // nobody, not even the owner
  // As kOpen, but in short supersteps only the cells that are read travel, which is several times
  // as fast. It is not the default, since a read may then wait for a crashed owner's pod to
  // recover. See journal/reads-on-demand.md.
  kOpenOnDemand,
};

struct ArrayOptions {
  Halo halo;
  Access access = Access::kOpen;
};

}  // namespace polder
