// NODATA of any shape that holds water back (journal/flood-gaps-in-the-terrain.md).
#pragma once

#include <optional>

#include "input/gap_water.hpp"

namespace flood {

struct Dam {
  Spot gap;     // in it, beside its foot
  Spot beyond;  // where the water would go on
  Window hole;  // what must be filled to let it
  double held;  // m3, at least, that would go on
  double rise;  // m, at least, by which the pond would then fall
};

// `foot` is ground beside NODATA. A dam is found from the lowest cell at its foot only.
std::optional<Dam> dam_at(const Problem& problem, HeightMap& map, const GapWater& water,
                          const Spot& foot);

}  // namespace flood
