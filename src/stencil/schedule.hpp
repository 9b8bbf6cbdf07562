// How the steps of an advance fall into legs, each with one exchange, and the legs into supersteps.
// It depends on no measurement, so workers that hold no cells know it too.
//
// A save counts supersteps, so a release's schedule must stay for the jobs that it began.
#pragma once

#include <functional>

#include "polder/stencil_core.hpp"
#include "stencil/grid.hpp"
#include "stencil/teams.hpp"

namespace polder::stencil {

// The steps from one exchange to the next.
struct Leg {
  Index first = 0;
  Index steps = 0;

  Index end() const { return first + steps; }
};

// One of so many parts, which are as even as they can be.
Leg part_of(const Leg& whole, Index parts, Index number);

// The legs of one advance.
struct Course {
  Index supersteps = 0;
  std::function<std::vector<Leg>(Index superstep)> legs_of;
  // Such a superstep ends a period. Its one leg has no steps, and is not taken.
  std::function<bool(Index superstep)> is_review = [](Index) { return false; };
};

// A stencil's first advance fits the cuts to the machines' speeds. If cells may rest, or have a
// cost, legs of no steps first take the cuts to the work. With a cost they do so in every advance.
enum class Opening : std::uint8_t { kNone, kBySpeed, kByWorkAndSpeed, kByWork };

// All that an advance's course follows from, beside the schedule.
struct AdvanceCall {
  Index steps = 0;
  Opening opening = Opening::kNone;
  Index reach = 1;
  Index period = 0;               // the steps between reviews, if there are any
  std::vector<Index> reviews_at;  // the first of those
  bool is_of_0_4 = false;         // in a job that 0.4.0 or 40150740 began
};

struct Schedule {
  // In cells. No change travels further in a leg of several steps, nor does a cut unless it jumps.
  Index stride = 0;
  Index superstep_steps = 1;  // in a long advance
  std::function<Course(const AdvanceCall&)> without_reviews;
  // How far a cut may move in a leg of an advance with that reach. It is least for a reach of 0,
  // and at most the stride.
  std::function<Index(Index reach)> creep = [stride = stride](Index) { return stride; };

  Course course(const AdvanceCall& call) const;
  double creep_in_step(Index reach, Index reach_of_cuts) const;
};

Schedule plan_schedule(const Grid& grid, const Teams& teams, const StencilOptions& options);

}  // namespace polder::stencil
