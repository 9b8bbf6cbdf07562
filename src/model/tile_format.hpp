// Where each cell of a tile and its halo lies in the tile's space. Any worker can work this out for
// any other, so reads and writes travel as plain offsets.
#pragma once

#include "model/boxes.hpp"
#include "model/snapshot.hpp"

namespace polder {

struct TileFormat {
  TileFormat(const Box3& tile, const Box3& reach, std::size_t element_bytes);  // throws UsageError

  std::uint64_t offset(const Point3& point) const {
    return origin + (point[0] - tile.begin[0]) * plane_bytes +
           (point[1] - tile.begin[1]) * row_bytes + (point[2] - tile.begin[2]) * element_bytes;
  }

  // The reverse, for a byte of the tile's own cells.
  Point3 cell_at(Index offset) const {
    const Index at = offset - origin;
    return {tile.begin[0] + at / plane_bytes, tile.begin[1] + at % plane_bytes / row_bytes,
            tile.begin[2] + at % row_bytes / element_bytes};
  }

  // Visits the offset and size of each row of `box`.
  template <class Visit>
  void for_each_span(const Box3& box, Visit visit) const {
    const std::uint64_t size = box.extent(2) * element_bytes;
    for_each_row(box, [&](const Point3& first) { visit(offset(first), size); });
  }

  // The same for the parts of the tile's own rows that lie in one page.
  template <class Visit>
  void for_each_span_in_page(std::uint64_t page, Visit visit) const {
    const auto begin = static_cast<Index>(page * kPageBytes);
    const Index end = begin + Index{kPageBytes};
    // Halo rows count too, so that they are evenly spaced.
    for (Index row = std::max<Index>(begin - origin, 0) / row_bytes;; ++row) {
      const Index start = origin + row * row_bytes;
      if (start >= end || tile.empty() || row / reach.extent(1) >= tile.extent(0)) return;
      const Index from = std::max(start, begin);
      const Index to = std::min(start + tile.extent(2) * element_bytes, end);
      if (from < to && row % reach.extent(1) < tile.extent(1)) visit(from, to - from);
    }
  }

  Box3 tile;
  Box3 reach;  // the tile with its halo
  Index element_bytes = 0;
  Index row_bytes = 0;
  Index plane_bytes = 0;
  Index origin = 0;         // the offset of tile.begin
  std::uint64_t bytes = 0;  // whole pages, and at least one
};

}  // namespace polder
