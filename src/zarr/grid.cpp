#include "zarr/grid.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstring>

namespace polder::zarr {
namespace {

constexpr std::string_view kDraft = ".draft-";

}  // namespace

bool is_chunk_of_a_draft(std::string_view file) {
  return file.starts_with(kDraft) &&
         file.find_first_not_of("0123456789.", kDraft.size()) == std::string_view::npos;
}

std::vector<Box<3>> Grid::chunks_in(const Box<3>& box) const {
  std::vector<Box<3>> chunks;
  if (box.empty()) return chunks;
  const auto first = [&](int d) {
    return box.begin[d] - (box.begin[d] - bounds.begin[d]) % chunk[d];
  };
  for (Index z = first(0); z < box.end[0]; z += chunk[0]) {
    for (Index y = first(1); y < box.end[1]; y += chunk[1]) {
      for (Index x = first(2); x < box.end[2]; x += chunk[2]) {
        chunks.push_back({{z, y, x}, {z + chunk[0], y + chunk[1], x + chunk[2]}});
      }
    }
  }
  return chunks;
}

std::string Grid::file_of(const Box<3>& box) const {
  std::vector<Index> numbers;
  if (frame) numbers.push_back(*frame);
  for (std::size_t d = 3 - dimensions; d < 3; ++d) {
    numbers.push_back((box.begin[d] - bounds.begin[d]) / chunk[d]);
  }
  return fmt::format("{}{}", is_draft ? kDraft : "", fmt::join(numbers, separator));
}

std::vector<Index> Grid::extents_of(const Box<3>& box) const {
  std::vector<Index> extents;
  for (std::size_t d = 3 - dimensions; d < 3; ++d) extents.push_back(box.extent(d));
  return extents;
}

Block::Block(std::span<char> bytes, const Box<3>& box, std::size_t element_size)
    : origin(reinterpret_cast<std::byte*>(bytes.data())),
      box(box),
      element_bytes(static_cast<Index>(element_size)),
      row_bytes(box.extent(2) * element_bytes),
      plane_bytes(box.extent(1) * row_bytes) {}

Block::Block(const core::RawView& view, std::size_t element_size)
    : origin(view.origin),
      box(view.tile),
      element_bytes(static_cast<Index>(element_size)),
      row_bytes(view.row_bytes),
      plane_bytes(view.plane_bytes) {}

std::byte* Block::at(const Point<3>& point) const {
  return origin + (point[0] - box.begin[0]) * plane_bytes + (point[1] - box.begin[1]) * row_bytes +
         (point[2] - box.begin[2]) * element_bytes;
}

void copy_cells(const Block& from, const Block& to) {
  const Box<3> both = intersection(from.box, to.box);
  if (both.empty()) return;
  for (Index z = both.begin[0]; z < both.end[0]; ++z) {
    for (Index y = both.begin[1]; y < both.end[1]; ++y) {
      const Point<3> first{z, y, both.begin[2]};
      std::memcpy(to.at(first), from.at(first), both.extent(2) * from.element_bytes);
    }
  }
}

}  // namespace polder::zarr
