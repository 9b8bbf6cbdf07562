// NODATA of any shape that closes a valley (journal/flood-gaps-in-the-terrain.md).
#pragma once

#include <optional>

#include "input/height_map.hpp"

namespace flood {

struct HoleKind {
  bool is_alone;  // little other NODATA is in sight, unlike in a town or where a survey frays out
  bool is_enclosed;  // by ground, unlike the land around a survey
  bool is_large;     // for a building
};

struct Dam {
  HoleKind kind;
  Spot beyond;  // where the valley goes on
  Window hole;  // what must be filled to open it
  double rise;  // m. Water gets at least so deep before it finds a way round
  std::vector<Spot> pond;
};

// `foot` is ground beside NODATA. A dam is found from the lowest cell at its foot only. The long
// part of the search is made only for a hole that `matters`.
std::optional<Dam> dam_at(HeightMap& map, const Spot& foot, double cell_metres,
                          const std::function<bool(const HoleKind&)>& matters);

}  // namespace flood
