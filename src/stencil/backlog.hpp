// The heart of a leg, which no message needs before the next leg's has left. The threads step it
// whenever the captain waits, so a team that is behind can leave it for later and keep nobody
// waiting, and one that is ahead has work.
#pragma once

#include "stencil/sweep.hpp"
#include "stencil/timekeeper.hpp"

namespace polder::stencil {

class Backlog {
 public:
  Backlog(Threads& threads, Timekeeper& time) : threads_(threads), time_(time) {}

  // The last one must be finished. `cells` are all that its steps touch.
  void begin(const Stepper& stepper, Onsets onsets, const Zones& zones, const Box3& cells);

  // Only the threads may touch these, until finish(). They do not depend on how far it has come.
  const Box3& cells() const { return cells_; }
  double share_left() { return sweep_ ? sweep_->wavefront().share_left() : 0; }

  // From one to the other, the threads step it while the caller does something else.
  void leave_to_threads();
  void take_back();

  // Takes what steps it must to touch only cells of `box` from now on.
  void confine_to(const Box3& box);

  // The caller's thread first does `errand`.
  void finish(const std::function<void()>& errand = {});

 private:
  Threads& threads_;
  Timekeeper& time_;
  std::optional<Zones> zones_;
  std::optional<Sweep> sweep_;
  Box3 cells_;
  bool is_left_ = false;
};

}  // namespace polder::stencil
