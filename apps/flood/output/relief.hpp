#pragma once

#include <span>

#include "output/canvas.hpp"
#include "output/overview.hpp"

namespace flood {

struct ColourClass {
  float from;
  Colour colour;
};

inline constexpr Colour kNormalWaterColour = Colour::hex(0xb4c2c6);

// Shaded ground under coloured water, with one pixel for each patch.
Picture paint_relief(const Overview& overview, double cell_size,
                     std::span<const ColourClass> classes);

}  // namespace flood
