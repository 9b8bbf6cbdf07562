#include "core/resumed_water.hpp"

#include <algorithm>
#include <cmath>

#include "core/problem.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

// Replaces each face by `make(face, here, next)`.
void remake_faces(const Plane<const float>& bed, const Plane<const float>& depth,
                  const Water& water, const Window& box, const auto& make) {
  const auto column_at = [&](Index row, Index column) {
    return WaterColumn{*bed.at(row, column), *depth.at(row, column)};
  };
  for_each_cell(box, [&](Index row, Index column) {
    const auto remake = [&](float& velocity, float& flow, WaterColumn next) {
      const FaceState face = make(FaceState{velocity, flow}, column_at(row, column), next);
      velocity = face.velocity;
      flow = face.flow;
    };
    remake(*water.east_velocity.at(row, column), *water.east.at(row, column),
           column_at(row, column + 1));
    remake(*water.south_velocity.at(row, column), *water.south.at(row, column),
           column_at(row + 1, column));
  });
}

}  // namespace

FaceState fitted(const FaceState& face, WaterColumn here, WaterColumn next, float dry_depth) {
  const float giver = (face.velocity < 0 ? next : here).depth;
  const bool is_open = std::max(here.bed, next.bed) < kWall && giver >= dry_depth &&
                       face.velocity != 0 && face.flow != 0;
  if (!is_open) return {};
  // No step makes a face twice as deep as its giver.
  const float flow = std::min(std::abs(face.flow), 2 * std::abs(face.velocity) * giver);
  return {face.velocity,
          scheme::with_grain(std::copysign(flow, face.velocity), here.depth + next.depth)};
}

FaceState face_from_flow(float flow, WaterColumn here, WaterColumn next, float dry_depth) {
  // Those flows filled the face up to the higher level.
  const float rise = next.bed - here.bed;
  const float depth =
      std::max(here.depth - std::max(rise, 0.0F), next.depth + std::min(rise, 0.0F));
  if (depth < dry_depth) return {};
  // A flow is older than these depths, and the face may have all but emptied since.
  constexpr float kMostFroude = 12;  // as on the steepest and smoothest of chutes
  const float most = kMostFroude * std::sqrt(static_cast<float>(scheme::kGravity) * depth);
  return fitted({std::clamp(flow / depth, -most, most), flow}, here, next, dry_depth);
}

void fit_faces(const Plane<const float>& bed, const Plane<const float>& depth, const Water& water,
               const Window& box, float dry_depth) {
  remake_faces(bed, depth, water, box, [&](FaceState face, WaterColumn here, WaterColumn next) {
    return fitted(face, here, next, dry_depth);
  });
}

void derive_faces(const Plane<const float>& bed, const Plane<const float>& depth,
                  const Water& water, const Window& box, float dry_depth) {
  remake_faces(bed, depth, water, box, [&](FaceState face, WaterColumn here, WaterColumn next) {
    return face_from_flow(face.flow, here, next, dry_depth);
  });
}

}  // namespace flood
