// Local time steps, so that a few deep cells do not set everybody's step.
//
// The common step is short enough for waves in water of a common depth. Where a face is deeper, the
// scheme's step alone would overshoot. So the waves that the rest of its depth carries take short
// steps of their own, and correct its new flow. That is the leapfrog-Chebyshev method. The water
// still moves once a step, by one flow for each face, and a steady flow gets no correction.
// journal/flood-local-steps.md derives it.
#pragma once

#include "core/forcing.hpp"

namespace flood::kernel {

// The least window that holds the cells which are deeper than the common depth.
Window deep_part(const scheme::Coefficients& step, const Plane<const float>& depth,
                 const Window& cells);

// The short steps of one step, in this thread's memory, which the next of its kind takes over.
class ShortSteps {
 public:
  struct Planes {
    Water next;
    Plane<float> bed;
    Plane<float> old_depth;
    std::array<Plane<float>, 2> old_flows;  // east and south
    Plane<float> is_held;                   // 1 or 0, as is the next
    Plane<float> has_west;                  // a cell to its west among these
    std::array<Plane<float>, 2> weights;    // half a face's squared Courant number in a short step
    Plane<float> surge;                     // m, by which a cell's next rise would exceed its last
    std::array<Plane<float>, 2> answers;    // of the waves to the surge, at two short steps
  };

  explicit ShortSteps(const Window& cells);

  // All of it is to be set, to what the scheme makes of the old water.
  const Water& water() const { return water_; }

  // Corrects its faces. A face is right if it lies at least one cell less than the count of short
  // steps within the cells, or if there is no deep water at or beside their rim. The grid's edge
  // is no rim. The `barred` faces are not the scheme's, and stay as they are.
  void take(const scheme::Coefficients& step, const Forcing& forcing, const GroundView& ground,
            const WaterView& old, std::span<const CellFace> barred);

 private:
  Plane<float> new_plane();  // only its margin is set
  Plane<float> zeros();

  Window cells_;
  float* free_;
  Water water_;
};

}  // namespace flood::kernel
