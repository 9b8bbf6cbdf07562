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

// Of a stencil's first advance. Legs of no steps take the cuts to the cells that move, before any
// are stepped unevenly. Short ones then fit them to the machines' speeds.
enum class Opening : std::uint8_t { kNone, kShortLegs, kEmptyAndShortLegs };

class Rhythm {
 public:
  Rhythm(const Grid& grid, const Teams& teams, const StencilOptions& options);

  // The legs of one advance.
  class Course {
   public:
    Course(const Rhythm& rhythm, Index steps, Opening opening);

    Index legs() const { return empty_legs_ + short_legs_ + long_legs_; }
    Leg operator[](Index number) const;

   private:
    Index steps_;
    Index empty_legs_;
    Index short_steps_;
    Index short_legs_;
    Index long_legs_;
  };

  Index leg_steps() const { return leg_steps_; }  // at most

  // As expected from the options.
  std::chrono::duration<double> leg_time() const { return step_time_ * leg_steps_; }

 private:
  std::chrono::duration<double> step_time_{};
  Index leg_steps_ = 1;
  Index legs_to_act_;
};

}  // namespace polder::stencil
