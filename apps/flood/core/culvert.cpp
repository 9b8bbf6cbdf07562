#include "core/culvert.hpp"

#include <cmath>
#include <numbers>

#include "core/rating.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

constexpr double kContraction = 0.6;  // of the jet through a drowned inlet

// The part of a barrel's cross-section that is under water.
struct Wetted {
  double area = 0;
  double perimeter = 0;
};

// Of a circle with a diameter of 1 that is at most half full. Roots stand in for the arc cosine,
// whose bits depend on the processor. The area is within 0.2%, and Huygens' arc within 1.2%.
Wetted segment(double depth) {
  return {4.0 / 3 * depth * std::sqrt(depth * (1 - 0.612 * depth)),
          (8 * std::sqrt(depth) - 2 * std::sqrt(depth * (1 - depth))) / 3};
}

Wetted wetted(const Culvert& culvert, double depth) {
  const double width = culvert.width;
  const double height = culvert.height;
  const double share = std::min(depth / height, 1.0);
  if (!culvert.is_round)
    return {width * share * height, (share < 1 ? 1 : 2) * width + 2 * share * height};
  Wetted part = segment(std::min(share, 1 - share));
  if (share > 0.5) part = {std::numbers::pi / 4 - part.area, std::numbers::pi - part.perimeter};
  return {part.area * width * width, part.perimeter * width};
}

double speed_after(double fall) { return std::sqrt(2 * scheme::kGravity * fall); }

}  // namespace

Capacity capacity_of(const Culvert& culvert, double head) {
  if (head <= 0) return {};
  const auto [area, perimeter] = wetted(culvert, head);
  const double as_weir = wetted(culvert, 2 * head / 3).area * speed_after(head / 3);
  const double as_orifice =
      kContraction * area * speed_after(head - std::min<double>(head, culvert.height) / 2);
  const double inlet = 2 * head < 3 * culvert.height ? std::min(as_weir, as_orifice) : as_orifice;

  const double unit_speed =
      speed_at_unit_slope(static_cast<float>(area / perimeter), culvert.manning * culvert.manning);
  const double friction = 2 * scheme::kGravity * culvert.length / (unit_speed * unit_speed);
  return {inlet, 2 * scheme::kGravity * area * area / (culvert.loss + friction)};
}

}  // namespace flood
