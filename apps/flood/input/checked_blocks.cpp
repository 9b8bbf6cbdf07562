#include "input/checked_blocks.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "input/fingerprint.hpp"

namespace flood {
namespace {

// Blocks are wide, as a worker's strip is. They grow with the grid, since every machine keeps a
// digest of each. Job saves hold those digests, so these numbers are part of their format.
constexpr Index kLeastRows = 16;
constexpr Index kColumnsPerRow = 16;
constexpr std::size_t kMostBlocks = 1 << 16;

std::vector<double> cut_out(const std::vector<double>& values, const Window& of,
                            const Window& part) {
  const Plane<const double> plane{values.data(), of};
  std::vector<double> cells;
  cells.reserve(part.size());
  for (Index row = part.top; row < part.bottom; ++row) {
    cells.insert(cells.end(), plane.at(row, part.left), plane.at(row, part.right));
  }
  return cells;
}

}  // namespace

CheckedBlocks::CheckedBlocks(const std::string& path, std::string_view reading) : input_(path) {
  Fingerprint fingerprint;
  fingerprint.add(reading);
  first_number_ = fingerprint.value();
}

std::uint64_t CheckedBlocks::first_number(const Window& cells) const {
  return is_new_ && is_new_(cells) ? ~first_number_ : first_number_;
}

Index CheckedBlocks::block_rows(const Window& grid) {
  Index rows = kLeastRows;
  while (grid.size() > kMostBlocks * rows * rows * kColumnsPerRow) rows *= 2;
  return rows;
}

Window CheckedBlocks::blocks_over(const Window& window, const Window& grid) {
  const Index rows = block_rows(grid);
  const Index columns = rows * kColumnsPerRow;
  const auto up = [](Index at, Index step) { return (at + step - 1) / step * step; };
  return grid & Window{window.top / rows * rows, window.left / columns * columns,
                       up(window.bottom, rows), up(window.right, columns)};
}

std::vector<double> CheckedBlocks::sample(const Window& window, const Window& grid,
                                          const Decode& decode) {
  if (block_rows(grid) == kLeastRows) return read(window, grid, decode);
  std::vector<double> values = decode(window);
  Fingerprint number;
  number.add(fmt::format("{} {} {} {}", window.top, window.left, window.bottom, window.right));
  input_.check({{{first_number(window) + number.value(), std::as_bytes(std::span(values))}}});
  return values;
}

std::vector<double> CheckedBlocks::read(const Window& window, const Window& grid,
                                        const Decode& decode) {
  if ((window & held_) != window) load(window, grid, decode);
  std::vector<double> cells =
      window == held_ ? std::move(values_) : cut_out(values_, held_, window);
  if (2 * window.size() > held_.size()) {
    held_ = {};
    values_ = std::vector<double>();
  }
  return cells;
}

void CheckedBlocks::load(const Window& window, const Window& grid, const Decode& decode) {
  const Index rows = block_rows(grid);
  const Index columns = rows * kColumnsPerRow;
  const Window blocks = blocks_over(window, grid);
  held_ = {};
  values_ = decode(blocks);
  for (Index top = blocks.top; top < blocks.bottom; top += rows) {
    std::vector<std::vector<double>> contents;
    std::vector<polder::InputInParts::Part> parts;
    for (Index left = blocks.left; left < blocks.right; left += columns) {
      const Window block = blocks & Window{top, left, top + rows, left + columns};
      contents.push_back(cut_out(values_, blocks, block));
      parts.push_back({first_number(block) + top * grid.columns() + left,
                       std::as_bytes(std::span(contents.back()))});
    }
    input_.check(parts);
  }
  held_ = blocks;
}

}  // namespace flood
