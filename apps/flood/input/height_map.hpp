#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <vector>

#include "core/window.hpp"

namespace flood {

// A cell, or the way from one to another.
struct Spot {
  Index row = 0;
  Index column = 0;

  Spot operator+(const Spot& way) const { return {row + way.row, column + way.column}; }
  Spot operator-(const Spot& from) const { return {row - from.row, column - from.column}; }
  Spot operator*(Index times) const { return {row * times, column * times}; }
  Spot transposed() const { return {column, row}; }
  Index dot(const Spot& other) const { return row * other.row + column * other.column; }
  Window cell() const { return {row, column, row + 1, column + 1}; }

  bool is_in_any(const std::vector<Window>& all) const {
    return std::ranges::any_of(all, [&](const Window& one) { return one.contains(row, column); });
  }

  auto operator<=>(const Spot&) const = default;
};

// The first two lead east and south, and the first four through a cell's sides.
inline constexpr std::array<Spot, 8> kWays{
    {{0, 1}, {1, 0}, {0, -1}, {-1, 0}, {1, 1}, {1, -1}, {-1, -1}, {-1, 1}}};

// A raster for a search that does not know where it will go. It reads only what that comes near.
class HeightMap {
 public:
  using Read = std::function<std::vector<double>(const Window&)>;  // with NaN for NODATA

  static constexpr Index kTileRows = 32;
  static constexpr Index kTileColumns = 256;

  HeightMap(const Window& grid, Read read) : grid_(grid), read_(std::move(read)) {}

  const Window& grid() const { return grid_; }

  // Infinite beyond the grid.
  double operator[](const Spot& at) {
    if (!grid_.contains(at.row, at.column)) return HUGE_VAL;
    if (!last_.window.contains(at.row, at.column)) turn_to(at);
    return *last_.at(at.row, at.column);
  }

  bool is_gap(const Spot& at) { return std::isnan((*this)[at]); }
  bool is_ground(const Spot& at) { return std::isfinite((*this)[at]); }

 private:
  void turn_to(const Spot& at) {
    const Index top = at.row - at.row % kTileRows;
    const Index left = at.column - at.column % kTileColumns;
    const Window tile = grid_ & Window{top, left, top + kTileRows, left + kTileColumns};
    std::vector<double>& values = tiles_[{top, left}];
    if (values.empty()) values = read_(tile);
    last_ = {values.data(), tile};
  }

  Window grid_;
  Read read_;
  std::map<Spot, std::vector<double>> tiles_;
  Plane<const double> last_;
};

}  // namespace flood
