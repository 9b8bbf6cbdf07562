// How many steps teams take between two exchanges. It depends on no measurement, so workers that
// hold no cells know it too.
#pragma once

#include "polder/stencil_core.hpp"
#include "stencil/grid.hpp"
#include "stencil/teams.hpp"

namespace polder::stencil {

// The steps of one superstep.
struct Leg {
  Index first = 0;
  Index steps = 0;
};

class Rhythm {
 public:
  Rhythm(const Grid& grid, const Teams& teams, const StencilOptions& options);

  // Of an advance by `total` steps.
  Index legs(Index total) const { return ceiling_of(total, leg_steps_); }
  Leg leg(Index total, Index number) const;

  Index leg_steps() const { return leg_steps_; }  // at most

  // As expected from the options.
  std::chrono::duration<double> leg_time() const { return step_time_ * leg_steps_; }

 private:
  std::chrono::duration<double> step_time_{};
  Index leg_steps_ = 1;
};

}  // namespace polder::stencil
