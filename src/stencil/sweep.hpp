// Takes a leg's steps over one zone after another.
//
// A zone is cut into tiles that stay in the cache for all the steps. A tile moves back by the reach
// at each step, so it needs only the tiles before it, and two buffers are enough.
#pragma once

#include <atomic>

#include "stencil/field_storage.hpp"
#include "stencil/first_active_steps.hpp"
#include "stencil/schedule.hpp"
#include "stencil/wavefront.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {

class Sweep {
 public:
  // The leg begins `steps_ahead` of the storage's present. `watched` is by step of the leg.
  Sweep(const Grid& grid, const FieldStorage& storage, const core::RawRules& rules, const Leg& leg,
        Index steps_ahead, const std::vector<bool>& watched)
      : grid_(grid),
        storage_(storage),
        rules_(rules),
        leg_(leg),
        steps_ahead_(steps_ahead),
        watched_(watched) {}

  // Cells that rest take the first step for their records alone, where they are `settling`. The
  // caller's thread first does `errand`.
  void step(const Zone& zone, const FirstActiveSteps& first_steps, const FirstActiveSteps& settling,
            Threads& threads, const std::function<void()>& errand = {});

  Index useful_cells() const { return useful_cells_; }
  Index repeated_cells() const { return repeated_cells_; }

 private:
  struct Tiling {
    Point3 origin;
    Point3 size;
    Index steps_together = 1;
    LatticePoint counts{};  // of columns, rows, planes, and runs of steps
  };

  std::optional<Tiling> tile(const Zone& zone, int threads) const;
  void step_tile(const Zone& zone, const Tiling& tiling, const LatticePoint& point);
  bool is_idle(const Box3& cells, Index first, Index last) const;
  void step_around(Box3 box, std::span<const Frustum> holes, const Box3& owned, Index step);
  void step_box(const Box3& box, const Box3& owned, Index step);
  void record_rest(const Box3& cells, std::span<const Box3> moving) const;

  const Grid& grid_;
  const FieldStorage& storage_;
  const core::RawRules& rules_;
  Leg leg_;
  Index steps_ahead_;
  const std::vector<bool>& watched_;
  const FirstActiveSteps* first_steps_ = nullptr;  // of the present zone
  const FirstActiveSteps* settling_ = nullptr;  // the same, or null if there is nothing to record
  std::atomic<Index> useful_cells_ = 0;
  std::atomic<Index> repeated_cells_ = 0;
};

}  // namespace polder::stencil
