// Chunks, and copies between them and tiles. All boxes have the core's three dimensions.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "polder/core.hpp"

namespace polder::zarr {

struct Grid {
  Box<3> bounds;
  Point<3> chunk{1, 1, 1};  // extents. A chunk at the edge keeps its full size
  std::size_t dimensions = 1;
  std::optional<Index> frame;
  std::string separator = ".";
  bool is_draft = false;  // if so, `frame` counts drafts

  std::vector<Box<3>> chunks_in(const Box<3>& box) const;
  std::string file_of(const Box<3>& chunk) const;
  // The extents of a box in the array's own dimensions.
  std::vector<Index> extents_of(const Box<3>& box) const;
};

bool is_chunk_of_a_draft(std::string_view file);

// Memory that holds the cells of a box.
struct Block {
  // Row-major with no gaps.
  Block(std::span<char> bytes, const Box<3>& box, std::size_t element_size);
  Block(const core::RawView& view, std::size_t element_size);

  std::byte* at(const Point<3>& point) const;

  std::byte* origin;
  Box<3> box;
  Index element_bytes;
  Index row_bytes;
  Index plane_bytes;
};

// Copies the cells that both hold.
void copy_cells(const Block& from, const Block& to);

}  // namespace polder::zarr
