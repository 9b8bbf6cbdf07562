#include "output/overview.hpp"

#include <cstring>

#include "core/problem.hpp"

namespace flood {
namespace {

Index divide_up(Index count, Index divisor) { return (count + divisor - 1) / divisor; }

Index least_patch(const Window& grid) {
  return divide_up(std::max(grid.rows(), grid.columns()), Overview::kLongestSide);
}

// It comes first. Earlier releases began with a count, and always had the least patches.
constexpr std::string_view kMark = "overview";

}  // namespace

Overview::Overview(const Window& grid, const Window& cells)
    : Overview(std::max(least_patch(grid), grid.rows() / kGreatestHeight), cells) {}

Overview Overview::for_parts(const Window& grid, std::string_view bytes) {
  return bytes.starts_with(kMark) ? Overview(grid, grid) : Overview(least_patch(grid), grid);
}

Overview::Overview(Index cells_per_patch, const Window& cells)
    : cells_per_patch_(cells_per_patch), window_(patches_of(cells)), patches_(window_.size()) {}

Window Overview::patches_of(const Window& cells) const {
  return {cells.top / cells_per_patch_, cells.left / cells_per_patch_,
          divide_up(cells.bottom, cells_per_patch_), divide_up(cells.right, cells_per_patch_)};
}

void Overview::add(const Plane<const float>& bed, const Plane<const float>& values,
                   std::span<const float> normal_water, float least, float counted) {
  const Plane<Patch> patches{patches_.data(), window_};
  const Window window = bed.window;
  for (Index row = window.top; row < window.bottom; ++row) {
    const float* const beds = bed.at(row, window.left);
    const float* const in_row = values.at(row, window.left);
    const float* const is_normal = &normal_water[(row - window.top) * window.columns()];
    Patch* next = patches.at(row / cells_per_patch_, window.left / cells_per_patch_);
    Index end = -(window.left % cells_per_patch_);
    for (Index at = 0; at < window.columns(); ++next) {
      end = std::min(end + cells_per_patch_, window.columns());
      Patch patch = *next;
      for (; at < end; ++at) {
        if (beds[at] == kWall) continue;
        patch.bed_sum += beds[at];
        ++patch.ground_cells;
        const float value = is_normal[at] != 0    ? kNormalWater
                            : in_row[at] >= least ? in_row[at]
                                                  : 0;
        patch.value = std::max(patch.value, value);
        flooded_cells_ += value >= counted ? 1 : 0;
      }
      *next = patch;
    }
  }
}

std::string Overview::bytes() const {
  std::string bytes(kMark);
  bytes.append(reinterpret_cast<const char*>(&flooded_cells_), sizeof flooded_cells_);
  return bytes.append(reinterpret_cast<const char*>(patches_.data()),
                      patches_.size() * sizeof(Patch));
}

void Overview::add(const Window& cells, std::string_view bytes) {
  const auto take = [&]<class T>(T value) {
    std::memcpy(&value, bytes.data(), sizeof value);
    bytes.remove_prefix(sizeof value);
    return value;
  };
  if (bytes.starts_with(kMark)) bytes.remove_prefix(kMark.size());
  flooded_cells_ += take(Index());
  const Plane<Patch> patches{patches_.data(), window_};
  const Window window = patches_of(cells);
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index column = window.left; column < window.right; ++column) {
      const Patch part = take(Patch());
      Patch& patch = *patches.at(row, column);
      patch = {patch.bed_sum + part.bed_sum, patch.ground_cells + part.ground_cells,
               std::max(patch.value, part.value)};
    }
  }
}

}  // namespace flood
