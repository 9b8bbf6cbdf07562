#include "input/checked_blocks.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "core/parallel.hpp"
#include "input/fingerprint.hpp"

namespace flood {
namespace {

// Blocks are wide, as a worker's strip is. They grow with the grid, since every machine keeps a
// digest of each. Job saves hold those digests, so these numbers are part of their format.
constexpr Index kLeastRows = 16;
constexpr Index kColumnsPerRow = 16;
constexpr std::size_t kMostBlocks = 1 << 16;

std::vector<double> cut_out(const Plane<const double>& plane, const Window& part) {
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
  const Index rows = block_rows(grid);
  std::vector<double> cells(window.size());
  const Plane<double> asked{cells.data(), window};
  Window lacking;
  for (const Window& block : tiles_of(blocks_over(window, grid), rows, rows * kColumnsPerRow)) {
    if (!kept_->copy(block, asked)) lacking = lacking | block;
  }
  if (lacking.empty()) return cells;
  std::vector<double> values = decode(lacking);
  const Plane<const double> decoded{values.data(), lacking};
  check(decoded, grid, window);
  if (lacking == window) return values;
  copy_overlap(decoded, asked);
  return cells;
}

// It keeps those that have more cells than were asked for.
void CheckedBlocks::check(const Plane<const double>& blocks, const Window& grid,
                          const Window& asked) const {
  const Index rows = block_rows(grid);
  for (const Window& row : tiles_of(blocks.window, rows, grid.columns())) {
    const std::vector<Window> windows = tiles_of(row, rows, rows * kColumnsPerRow);
    std::vector<std::vector<double>> contents;
    std::vector<polder::InputInParts::Part> parts;
    for (const Window& block : windows) {
      parts.push_back({first_number(block) + block.top * grid.columns() + block.left,
                       std::as_bytes(std::span(contents.emplace_back(cut_out(blocks, block))))});
    }
    input_.check(parts);
    for (std::size_t at = 0; at < windows.size(); ++at) {
      if ((windows[at] & asked) != windows[at]) kept_->keep(windows[at], std::move(contents[at]));
    }
  }
}

}  // namespace flood
