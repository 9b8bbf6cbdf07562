// How much work each part of a team's box takes. The cells that move and the rules' `cost` give a
// guess, which the time of the sweeps then corrects (journal/stencil-timed-costs.md).
#pragma once

#include <mutex>

#include "stencil/field_storage.hpp"
#include "stencil/first_active_steps.hpp"
#include "stencil/load_report.hpp"

namespace polder::stencil {

class Scales {
 public:
  explicit Scales(const Grid& grid) : grid_(grid) {}

  // `cells` is a slice of the whole box. No kernel may be running.
  void weigh(const core::RawSlice& cells, const FirstActiveSteps& moving,
             const core::RawRules& rules);

  // Any thread may say that it has stepped so many cells within `box`, in so much CPU time.
  void count(const Box3& box, Index cells, PaceMeter::Seconds time);

  // Of the box that was weighed last, with no pace. Older times then fade, so call it once a leg.
  LoadReport report();

 private:
  struct Part {
    Box3 box;
    double moving = 0;  // a share
    double guess = 1;   // for one of those cells
    double cells = 0;   // that were stepped of late
    double seconds = 0;
  };

  Grid grid_;
  Box3 box_;
  std::vector<Part> parts_;
  std::mutex mutex_;
};

}  // namespace polder::stencil
