// Takes a leg's steps over one zone.
//
// The zone is cut into tiles that stay in the cache for all the steps. A tile moves back by the
// reach at each step, so it needs only the tiles before it, and two buffers are enough.
#pragma once

#include "stencil/stepper.hpp"
#include "stencil/wavefront.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {

class Sweep {
 public:
  Sweep(Stepper stepper, Onsets onsets, Zone zone, int threads);

  // Takes all steps that are left. The caller's thread first does `errand`.
  void finish(Threads& threads, const std::function<void()>& errand = {});

  // Takes those that are left outside `funnel`, which is the zone from then on.
  void narrow(const Frustum& funnel, Threads& threads);

  // One thread's part of finish(). The wavefront can halt it.
  void work();
  Wavefront& wavefront() { return wavefront_; }

 private:
  struct Tiling {
    Point3 origin;
    Point3 size;
    Index steps_together = 1;
    LatticePoint counts{};  // of columns, rows, planes, and runs of steps
  };

  Tiling tile(int threads) const;
  void step_tile(const Zone& zone, const LatticePoint& point) const;
  void step_around(Box3 box, std::span<const Frustum> holes, Index step) const;

  Stepper stepper_;
  Onsets onsets_;
  Zone zone_;
  Tiling tiling_;
  Wavefront wavefront_;
};

}  // namespace polder::stencil
