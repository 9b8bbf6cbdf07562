#include "stencil/outlook.hpp"

namespace polder::stencil {
namespace {

using Motion = Prospect::Motion;

// Now and then no team runs on, so that the cuts can jump.
constexpr Index kSuperstepsBetweenJumps = 32;

// In a jump, some team of a large fleet gets a whole new box, and all wait for as long as tens of
// steps take. So the cuts only creep after a shorter advance than this.
constexpr Index kStepsWorthAJump = 512;

Index next_with_legs(const Course& course, Index superstep) {
  return superstep + (superstep + 1 < course.supersteps && course.is_review(superstep + 1) ? 2 : 1);
}

bool runs_on(const Course& course, Index superstep) {
  const Index next = next_with_legs(course, superstep);
  return next < course.supersteps && course.legs_of(superstep).front().steps > 0 &&
         superstep / kSuperstepsBetweenJumps == next / kSuperstepsBetweenJumps;
}

// A cut may jump only where nobody can have run ahead. Of the next advance it is only known that it
// starts so, and it may start after any review.
std::vector<Prospect> prospects_from(const Course& course, Index superstep, Index reach,
                                     bool may_run_on, std::size_t teams) {
  const std::size_t count = course.legs_of(superstep).size() + PlannerTree::kMostLegsAhead;
  std::vector<Prospect> prospects;
  Motion motion = Motion::kCreep;
  for (bool is_certain = true; superstep < course.supersteps && prospects.size() < count;) {
    for (Index number = 0; const Leg& leg : course.legs_of(superstep)) {
      // The root's first cuts would undo whatever lower planners had fitted before.
      const bool fits = leg.steps == 0 && number++ >= PlannerTree::legs_to_act(teams);
      prospects.push_back({fits ? Motion::kJump : motion, leg.steps * reach});
      motion = Motion::kCreep;
    }
    if (is_certain && !(may_run_on && runs_on(course, superstep))) motion = Motion::kJump;
    const Index next = next_with_legs(course, superstep);
    is_certain = is_certain && next == superstep + 1;
    superstep = next;
  }
  const Index travel = prospects.back().travel;
  if (course.legs_of(course.supersteps - 1).back().end() < kStepsWorthAJump)
    motion = Motion::kCreep;
  prospects.push_back({motion, travel});
  prospects.resize(count, {Motion::kCreep, travel});
  return prospects;
}

}  // namespace

bool may_run_on(const core::RawRules& rules) {
  return rules.settle_before ||
         !(rules.prepare || rules.watch || rules.settle || rules.has_checked_views);
}

Outlook outlook_from(const Course& course, Index superstep, Index reach, bool may_run_on,
                     std::size_t teams) {
  Outlook outlook;
  if (course.is_review(superstep)) {
    --superstep;
  } else {
    outlook.prospects = prospects_from(course, superstep, reach, may_run_on, teams);
  }
  if (may_run_on && runs_on(course, superstep)) {
    outlook.later_legs = course.legs_of(next_with_legs(course, superstep));
  }
  return outlook;
}

}  // namespace polder::stencil
