#include "output/relief.hpp"

#include <cmath>
#include <limits>

namespace flood {
namespace {

constexpr Colour kLowland = Colour::hex(0xe6ebd6);
constexpr Colour kUpland = Colour::hex(0xd6c4a2);
constexpr Colour kShadow = Colour::hex(0x4b4a45);
constexpr Colour kNoGround = Colour::hex(0xf4f4f4);

// How steeply the ground faces the north-west, from where the light comes.
double slope_to_light(const Overview& overview, Index row, Index column, double patch_metres) {
  const auto bed = [&](Index down, Index across) {
    const bool exists = overview.window().contains(row + down, column + across) &&
                        overview.at(row + down, column + across).has_ground();
    return (exists ? overview.at(row + down, column + across) : overview.at(row, column)).bed();
  };
  return (bed(0, 1) - bed(0, -1) + bed(1, 0) - bed(-1, 0)) / (2 * patch_metres);
}

template <class Visit>
void for_each_with_ground(const Overview& overview, Visit visit) {
  for (Index row = 0; row < overview.window().bottom; ++row) {
    for (Index column = 0; column < overview.window().right; ++column) {
      if (overview.at(row, column).has_ground()) visit(row, column, overview.at(row, column));
    }
  }
}

}  // namespace

Picture paint_relief(const Overview& overview, double cell_size,
                     std::span<const ColourClass> classes) {
  const Window& window = overview.window();
  const double patch_metres = cell_size * static_cast<double>(overview.cells_per_patch());

  // Heights and slopes are stretched to what this terrain has, or a flood plain would be blank.
  double lowest = std::numeric_limits<double>::max();
  double highest = std::numeric_limits<double>::lowest();
  double slope_sum = 0;
  for_each_with_ground(overview, [&](Index row, Index column, const Overview::Patch& patch) {
    lowest = std::min(lowest, patch.bed());
    highest = std::max(highest, patch.bed());
    slope_sum += std::abs(slope_to_light(overview, row, column, patch_metres));
  });
  const double steep = std::max(3 * slope_sum / static_cast<double>(window.size()), 1e-3);

  Picture picture{static_cast<int>(window.right), static_cast<int>(window.bottom),
                  std::vector(window.size(), kNoGround.code())};
  for_each_with_ground(overview, [&](Index row, Index column, const Overview::Patch& patch) {
    const double height = (patch.bed() - lowest) / std::max(highest - lowest, 1.0);
    Colour colour = kLowland.towards(kUpland, std::sqrt(height));
    double light = std::tanh(slope_to_light(overview, row, column, patch_metres) / steep);
    for (const ColourClass& one : classes) {
      if (patch.value > 0 && patch.value >= one.from) colour = one.colour;
    }
    if (patch.value == Overview::kNormalWater) colour = kNormalWaterColour;
    if (patch.value > 0) light /= 4;
    picture.pixels[row * window.right + column] =
        (light > 0 ? colour.towards(kPaper, 0.7 * light) : colour.towards(kShadow, -0.55 * light))
            .code();
  });
  return picture;
}

}  // namespace flood
