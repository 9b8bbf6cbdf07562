#include "core/patchwork.hpp"

#include <algorithm>
#include <map>

namespace flood {

Patchwork::Patchwork(std::span<const Window> boxes) {
  for (const Window& box : boxes) cells_ = cells_ | box;
  make_strips();
  std::vector<std::vector<std::size_t>> patches_in(strips_.size());
  for (std::size_t patch = 0; patch < boxes.size(); ++patch) {
    const Window& box = boxes[patch];
    if (box.empty()) continue;
    for (std::size_t strip = strip_at(box.left); strip <= strip_at(box.right - 1); ++strip) {
      patches_in[strip].push_back(patch);
    }
  }
  for (std::size_t strip = 0; strip < strips_.size(); ++strip) {
    std::map<Index, std::vector<Run>> runs_above{{cells_.bottom, {}}};
    for (const std::size_t patch : patches_in[strip]) {
      for (const Index row : {boxes[patch].top, boxes[patch].bottom}) runs_above[row];
    }
    for (const std::size_t patch : patches_in[strip]) {
      const Window box = boxes[patch] & strip_cells(strip);
      std::for_each(runs_above.upper_bound(box.top), runs_above.upper_bound(box.bottom),
                    [&](auto& band) {
                      band.second.push_back({box.left, box.right, patch});
                    });
    }
    for (auto& [bottom, runs] : runs_above) strips_[strip].push_back({bottom, std::move(runs)});
  }
}

const Patchwork::Band* Patchwork::band_at(Index row, Index column) const {
  return &*std::ranges::upper_bound(strips_[strip_at(column)], row, {}, &Band::bottom);
}

void Patchwork::make_strips() {
  if (!cells_.empty()) strips_.resize(strip_at(cells_.right - 1) + 1);
}

Window Patchwork::strip_cells(std::size_t strip) const {
  const Index left = (cells_.left / kStripColumns + static_cast<Index>(strip)) * kStripColumns;
  return cells_ & Window{cells_.top, left, cells_.bottom, left + kStripColumns};
}

std::size_t Patchwork::strip_at(Index column) const {
  return column / kStripColumns - cells_.left / kStripColumns;
}

}  // namespace flood
