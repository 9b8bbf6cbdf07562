// Sorts scattered writes by owner, and keeps their order for each.
#pragma once

#include <vector>

#include "worker/arrays/shared_array.hpp"

namespace polder::worker {

using CellOffset = std::uint32_t;

class CellSorter {
 public:
  // Each of an owner's cells is a CellOffset and a value.
  struct Run {
    Rank owner{};
    Bytes cells;
  };

  // So many points at once stay in the cache.
  static std::size_t most_points(const SharedArray& array);

  // Good until the next call. Empty if an offset is too large. Throws UsageError.
  std::span<const Run> sort(SharedArray& array, std::span<const Index> points, Bytes values);

 private:
  struct Place {
    Rank owner;
    CellOffset offset;
  };

  void copy_cells(Bytes values, auto size);

  std::vector<Place> places_;
  std::vector<std::uint32_t> ends_;  // by rank: first its count of cells, then where its next goes
  std::vector<Run> runs_;
  std::vector<std::byte> cells_;
};

}  // namespace polder::worker
