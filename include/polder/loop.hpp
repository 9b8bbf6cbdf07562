#pragma once

#include <exception>
#include <iterator>

#include "polder/step.hpp"

namespace polder {

// The range in `for (auto& step : group.supersteps(n))`. Leaving it by `break` or `return` ends the
// superstep with its boundary. After a rollback, a loop that had run out yields nothing, one that
// was left early yields that last superstep with no effects, and an open one goes on where it was.
// Step::end_loop makes a loop run out.
class [[nodiscard]] Loop {
 public:
  struct Iterator {
    Loop* loop;
    Step& operator*() const { return loop->step_; }
    void operator++() { loop->end_superstep(core::Ending::kNext); }
    bool operator==(std::default_sentinel_t) const { return !loop->running(); }
  };

  Loop(core::Worker& worker, int level, Index count, std::source_location site)
      : worker_(worker), level_(level), count_(count), site_(site), step_(worker, {}) {}
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() noexcept(false) {
    if (!running()) return;
    if (std::uncaught_exceptions() > exceptions_) {
      worker_.abandon(step_.id_);
    } else {
      end_superstep(core::Ending::kJump);
    }
  }

  Iterator begin() {
    step_ = {worker_, worker_.open_loop(level_, count_, {site_.file_name(), site_.line()})};
    return {this};
  }
  std::default_sentinel_t end() const { return {}; }

  // The same loop, with `body(step)` as its body. Nothing can jump out of that, so no superstep
  // ever has to run again, and update() need not copy the cells that it is about to change.
  template <std::invocable<Step&> Body>
  void for_each(Body body) {
    for (Step& step : *this) {
      worker_.will_not_jump(step.id_);
      body(step);
    }
  }

 private:
  bool running() const { return step_.id_ != core::StepId{}; }
  void end_superstep(core::Ending ending) {
    step_ = {worker_, worker_.end_superstep(step_.id_, ending)};
  }

  core::Worker& worker_;
  int level_;
  Index count_;
  std::source_location site_;
  Step step_;
  int exceptions_ = std::uncaught_exceptions();
};

inline Loop Group::supersteps(Index count, Site site) const {
  return {*worker_, level_, std::max<Index>(count, 0), site};
}
inline Loop Group::supersteps(Site site) const { return {*worker_, level_, -1, site}; }
inline Loop Group::once(Site site) const { return supersteps(1, site); }

}  // namespace polder
