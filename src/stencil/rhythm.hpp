// When cells are exchanged. Machines do so after each leg of steps, and pods after each epoch,
// which is one leg unless the program asks for more. It depends on no measurement, so workers that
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
  Index rest_of_epoch = 0;  // after these steps
};

class Rhythm {
 public:
  Rhythm(const Grid& grid, const Teams& teams, const StencilOptions& options);

  // Of an advance by `total` steps. The first epoch has no steps, and only brings the rings. The
  // one after the last has none either.
  Index epochs(Index total) const { return 1 + ceiling_of(total, epoch_steps_); }
  Index legs(Index total, Index epoch) const;
  Leg leg(Index total, Index epoch, Index number) const;

  // As expected from the options.
  std::chrono::duration<double> epoch_time() const { return step_time_ * epoch_steps_; }

 private:
  Index steps_before(Index total, Index epoch) const;

  std::chrono::duration<double> step_time_{};
  Index leg_steps_ = 1;
  Index epoch_steps_ = 1;
};

}  // namespace polder::stencil
