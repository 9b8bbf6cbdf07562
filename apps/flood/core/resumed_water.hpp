#pragma once

#include "core/water.hpp"

// The faces of water that an earlier run has left.
namespace flood {

struct WaterColumn {
  float bed = 0;  // kWall beyond the grid
  float depth = 0;
};

// As in Water.
struct FaceState {
  float velocity = 0;
  float flow = 0;

  bool operator==(const FaceState&) const = default;
};

// The face from `here` to `next`, which lies east or south. One that a step has left stays as it
// is. If the depths or the ground have been edited since, it gives no water that is not there.
FaceState fitted(const FaceState& face, WaterColumn here, WaterColumn next, float dry_depth);

// The same from the flow alone, which is all that the releases up to 0.3.0 kept.
FaceState face_from_flow(float flow, WaterColumn here, WaterColumn next, float dry_depth);

// Each of those, in place, for both faces of the box's cells. They read the bed and the depth one
// cell further east and south.
void fit_faces(const Plane<const float>& bed, const Plane<const float>& depth, const Water& water,
               const Window& box, float dry_depth);
void derive_faces(const Plane<const float>& bed, const Plane<const float>& depth,
                  const Water& water, const Window& box, float dry_depth);

}  // namespace flood
