#include "stencil/outlook.hpp"

#include <utility>

namespace polder::stencil {
namespace {

// Between two censuses, at most. Work that cannot drift needs one only for the machines' speeds.
constexpr Index kSuperstepsOfDriftingWork = 8;
constexpr Index kSuperstepsOfFixedWork = 32;

// All meet at a review anyway. So it takes a census that is far from due, and others wait for it.
constexpr double kRipeAtReview = 0.25;
constexpr double kRipeBetweenReviews = 2;

Index next_with_legs(const Course& course, Index superstep) {
  return superstep + (superstep + 1 < course.supersteps && course.is_review(superstep + 1) ? 2 : 1);
}

bool can_undo(const core::RawRules& rules) { return rules.undo || !rules.settle_before; }

// Of the next advance nothing is known, and it may begin after any review. Its teams may count on
// the least creep as they run ahead.
std::vector<Prospect> prospects_from(const Schedule& schedule, const Course& course,
                                     Index superstep, Index reach) {
  const std::size_t count = course.legs_of(superstep).size() + Planners::kMostLegsAhead;
  std::vector<Prospect> prospects;
  Index creep = schedule.creep(reach);
  while (superstep < course.supersteps && prospects.size() < count) {
    for (const Leg& leg : course.legs_of(superstep))
      prospects.push_back({leg.steps * reach, creep});
    const Index next = next_with_legs(course, superstep);
    if (next != std::exchange(superstep, next) + 1) creep = schedule.creep(0);
  }
  prospects.resize(count, {prospects.back().travel, schedule.creep(0)});
  return prospects;
}

bool ends_with_census(const Schedule& schedule, const Course& course, Index superstep,
                      const core::RawRules& rules, const CensusCalendar& calendar) {
  const std::vector<Leg> legs = course.legs_of(superstep);
  const Index steps = legs.back().end() - legs.front().first;
  const Index most = rules.rests || rules.cost ? kSuperstepsOfDriftingWork : kSuperstepsOfFixedWork;
  const Index least = can_undo(rules) ? 0 : kSuperstepsOfDriftingWork;  // as nobody runs on past it
  const double ripeness = calendar.ripeness({schedule.superstep_steps, least, most}, steps);
  const bool is_last = superstep + 1 == course.supersteps;
  if (is_last && rules.cost) return false;  // the next advance will open with one
  if (course.is_review(superstep)) return can_undo(rules) && ripeness >= kRipeAtReview;
  if (steps == 0) return false;
  if (!rules.review || !can_undo(rules)) return ripeness >= 1;
  return !course.is_review(superstep + 1) && ripeness >= kRipeBetweenReviews;
}

}  // namespace

bool may_run_on(const core::RawRules& rules) {
  return rules.settle_before ||
         !(rules.prepare || rules.watch || rules.settle || rules.has_checked_views);
}

Outlook outlook_from(const Schedule& schedule, const Course& course, Index superstep, Index reach,
                     const core::RawRules& rules, const CensusCalendar& calendar) {
  Outlook outlook{.ends_with_census =
                      ends_with_census(schedule, course, superstep, rules, calendar)};
  if (course.is_review(superstep)) {
    --superstep;
  } else {
    outlook.prospects = prospects_from(schedule, course, superstep, reach);
  }
  const Index next = next_with_legs(course, superstep);
  if (may_run_on(rules) && (can_undo(rules) || !outlook.ends_with_census) &&
      next < course.supersteps && course.legs_of(superstep).front().steps > 0) {
    outlook.later_legs = course.legs_of(next);
  }
  return outlook;
}

bool has_census(std::span<const Leg> legs_of_superstep, std::size_t number) {
  return legs_of_superstep[number].steps == 0 && number + 1 < legs_of_superstep.size() &&
         (number == 0 || number == 2);
}

}  // namespace polder::stencil
