#pragma once

#include <exception>

#include "polder/core.hpp"

namespace polder {

// A worker's own tile, by global index. A read view (const T) also reaches the halo. A view is good
// until its superstep's boundary is passed, or an inner loop starts.
template <class T, std::size_t N>
class View {
 public:
  View(core::Worker& worker, core::ArrayId array, const core::RawView& raw)
      : worker_(&worker), array_(array), raw_(raw) {}

  // The cells that this worker owns. It may be empty.
  Box<N> tile() const { return core::narrow<N>(raw_.tile); }

  // One cell, checked.
  template <std::integral... I>
  T& operator()(I... indices) const {
    return (*this)[Point<N>(indices...)];
  }
  T& operator[](const Point<N>& point) const { return *find(point); }

  // For inner loops: the row's first owned cell, at column tile().begin[N - 1], aligned to 64
  // bytes. It takes every index but the last. The row's halo cells lie next to it, and beyond those
  // on either side lie 64 bytes of padding, with no defined value, that a kernel may read and
  // write. But AddressSanitizer reports that in a writable view: see docs/debugging.md.
  template <std::integral... I>
  T* row(I... indices) const {
    return find(Point<N>(indices..., raw_.tile.begin[2]));
  }

  // From one row to the next, and in 3-D from one plane to the next. Multiples of 64.
  std::ptrdiff_t row_bytes() const { return raw_.row_bytes; }
  std::ptrdiff_t plane_bytes() const { return raw_.plane_bytes; }

 private:
  // An index counted from the start of the reach, in dimension `d` of the core's three. Those
  // before it wrap around, so one comparison with length() checks both ends.
  std::size_t place(std::size_t d, Index index) const {
    return static_cast<std::size_t>(index) - static_cast<std::size_t>(raw_.reach.begin[d]);
  }
  std::size_t length(std::size_t d) const { return place(d, raw_.reach.end[d]); }
  std::size_t mask_of_reach(std::size_t d, Index index) const {
    return -static_cast<std::size_t>(place(d, index) < length(d));
  }

  // A row that is out of reach has no columns. That takes no branch, so compilers work it out
  // before an inner loop, and leave one comparison for each cell. See journal/checked-views.md.
  [[gnu::always_inline]] T* find(const Point<N>& point) const {
    const Index plane = N == 3 ? point[0] : 0;
    const Index row = N >= 2 ? point[N - 2] : 0;
    const Index column = point[N - 1];
    std::size_t columns = length(2);
    if constexpr (N == 3) columns &= mask_of_reach(0, plane);
    if constexpr (N >= 2) columns &= mask_of_reach(1, row);
    if (*raw_.clock != raw_.taken_at || place(2, column) >= columns) [[unlikely]] {
      refuse(*worker_, array_, raw_, plane, row, column);
    }
    std::byte* cells = raw_.origin;
    if constexpr (N == 3) cells += (plane - raw_.tile.begin[0]) * raw_.plane_bytes;
    if constexpr (N >= 2) cells += (row - raw_.tile.begin[1]) * raw_.row_bytes;
    return reinterpret_cast<T*>(cells) + (column - raw_.tile.begin[2]);
  }

  // It takes copies, because a view whose address is never taken can stay in registers.
  [[noreturn, gnu::cold, gnu::noinline]] static void refuse(core::Worker& worker,
                                                            core::ArrayId array, core::RawView raw,
                                                            Index plane, Index row, Index column) {
    worker.refuse_view(array, raw, {plane, row, column});
    std::terminate();  // compilers do not trust [[noreturn]] on a virtual function
  }

  core::Worker* worker_;
  core::ArrayId array_;
  core::RawView raw_;
};

}  // namespace polder
