#include "core/gauge_speed.hpp"

#include <bit>
#include <cmath>

#include "core/hazard.hpp"

namespace flood {
namespace {

struct Face {
  float flow = 0;  // neither has a sign
  float velocity = 0;
};
using FacePair = std::array<Face, 2>;

}  // namespace

GaugeFaces faces_in(const Window& window, const Gauge& gauge, const WaterView& water) {
  const auto pair = [&](const Plane<const float>& flows, const Plane<const float>& velocities,
                        Edge before) {
    const auto face = [&](Index row, Index column) {
      if (!window.contains(row, column)) return Face();
      return Face{std::abs(*flows.at(row, column)), std::abs(*velocities.at(row, column))};
    };
    return std::bit_cast<Volume>(
        FacePair{face(gauge.row + rows_toward(before), gauge.column + columns_toward(before)),
                 face(gauge.row, gauge.column)});
  };
  return {pair(water.east, water.east_velocity, Edge::kWest),
          pair(water.south, water.south_velocity, Edge::kNorth)};
}

float speed_of(const GaugeFaces& faces, float depth, float dry_depth) {
  if (depth < std::max(dry_depth, kLeastHazardDepth)) return 0;
  float squares = 0;
  for (const Volume pair : faces) {
    float flow = 0;
    for (const Face& face : std::bit_cast<FacePair>(pair))
      flow = std::max(flow, std::min(face.flow, face.velocity * depth));
    squares += flow * flow;
  }
  return std::sqrt(squares) / depth;
}

}  // namespace flood
