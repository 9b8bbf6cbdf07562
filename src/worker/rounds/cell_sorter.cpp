#include "worker/rounds/cell_sorter.hpp"

#include <limits>
#include <utility>

namespace polder::worker {

std::size_t CellSorter::most_points(const SharedArray& array) {
  return std::max<std::size_t>(kMaxPieceBytes / 2 / (sizeof(CellOffset) + array.element().size), 1);
}

void CellSorter::copy_cells(Bytes values, auto size) {
  const std::uint32_t value_bytes = size;  // still a constant, if `size` is one
  std::byte* const cells = cells_.data();
  std::uint32_t* const ends = ends_.data();
  const std::byte* value = values.data();
  for (const Place place : places_) {
    std::uint32_t& end = ends[index(place.owner)];
    std::byte* const cell = cells + std::exchange(end, end + sizeof place.offset + value_bytes);
    std::memcpy(cell, &place.offset, sizeof place.offset);
    std::memcpy(cell + sizeof place.offset, std::exchange(value, value + value_bytes), value_bytes);
  }
}

std::span<const CellSorter::Run> CellSorter::sort(SharedArray& array, std::span<const Index> points,
                                                  Bytes values) {
  for (const Run& run : runs_) ends_[index(run.owner)] = 0;
  runs_.clear();
  places_.resize(points.size() / array.dimensions());
  std::uint64_t all_offsets = 0;
  array.locate(points, [&](std::size_t number, Rank owner, std::uint64_t offset) {
    places_[number] = {owner, static_cast<CellOffset>(offset)};
    all_offsets |= offset;
  });
  if (all_offsets > std::numeric_limits<CellOffset>::max()) return {};
  for (const Place place : places_) {
    if (index(place.owner) >= ends_.size()) ends_.resize(index(place.owner) + 1);
    if (ends_[index(place.owner)]++ == 0) runs_.push_back({place.owner});
  }

  const std::size_t size = array.element().size;
  const std::size_t stride = sizeof(CellOffset) + size;
  cells_.resize(std::max(cells_.size(), places_.size() * stride));
  std::uint32_t start = 0;
  for (Run& run : runs_) {
    run.cells = {&cells_[start], std::exchange(ends_[index(run.owner)], start) * stride};
    start += run.cells.size();
  }
  // With a size that the compiler knows, a cell is two stores.
  if (size == 4) {
    copy_cells(values, std::integral_constant<std::uint32_t, 4>{});
  } else if (size == 8) {
    copy_cells(values, std::integral_constant<std::uint32_t, 8>{});
  } else {
    copy_cells(values, static_cast<std::uint32_t>(size));
  }
  return runs_;
}

}  // namespace polder::worker
