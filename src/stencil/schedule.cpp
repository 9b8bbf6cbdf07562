// journal/stencil-running-ahead.md has the measurements behind the constants.
#include "stencil/schedule.hpp"

#include <cmath>

#include "stencil/cuts.hpp"
#include "stencil/migration/plans_of_0_4.hpp"

namespace polder::stencil {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Index kMostLegSteps = 256;

// These bound a leg, and the supersteps of a job that 0.4.0 or 40150740 began.
constexpr Seconds kLongestSuperstep{1};
constexpr Index kMostLegs = 16;

// Few teams run further ahead, so more legs only serve to make a superstep worth its boundary.
constexpr Index kEnoughLegs = 4;
constexpr Seconds kShortSuperstep{0.25};

// A box that no cache holds would come from memory every few steps, so its supersteps are longer.
constexpr Index kCellsInCache = 1 << 22;
constexpr Index kFewestStepsOfLargeBox = 32;
constexpr Seconds kLongestSuperstepOfLargeBox{4};

// What an exchange costs by itself.
constexpr Seconds kExchange{0.002};

// Stepping from memory takes about this much longer than from the cache, once in each leg.
constexpr double kStepsForMemory = 2;

// The cuts follow a change of speed some legs later. That costs this share of the time for each
// second of a leg.
constexpr double kLagLoss = 0.25;

// Where gaps take more of a leg than this, the cuts swing too far to share out the work evenly.
constexpr double kWidestGaps = 0.2;

constexpr Index kStridesInBox = 12;

// In a leg a cut may move so many times as far as a change travels. More lets the cuts follow
// sooner, and leaves less room to run ahead in. journal/stencil-banks.md has the measurements.
constexpr double kCreep = 1.25;

// Teams run ahead to the end of the next superstep. So one lasts until a change has crossed this
// part of a box, by when little of the box is left to run ahead in.
constexpr Index kSuperstepsInBox = 6;
constexpr Seconds kLongestBank{4};

// A stencil's first ones have few legs all the same, since its first save and census wait for them.
constexpr Index kShortSuperstepsAtFirst = 3;

// Few machines give a team more cores than this, and workers cannot know it alike.
constexpr int kExpectedCores = 2;
constexpr double kMostImages = 1000;

// Two censuses, and a jump after each.
constexpr Index kLegsWithoutSteps = 4;

// Before legs that the program has made long. The planners and a census need so many for the
// speeds.
constexpr Index kQuickLegs = 6;

struct Cadence {
  Index leg_steps = 1;  // at most
  Index legs = 1;       // in a superstep, at most

  Index steps() const { return leg_steps * legs; }
};

// The box's extents along the axes on which it has neighbours.
std::vector<Index> cut_extents(const Grid& grid, const Box3& box) {
  std::vector<Index> extents;
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis) {
    if (grid.wraps.at(axis) || box.extent(axis) < grid.bounds.extent(axis))
      extents.push_back(box.extent(axis));
  }
  return extents;
}

// The team with the most neighbours sets the pace.
Box3 innermost_box(const Grid& grid, const Teams& teams) {
  return std::ranges::max(Cuts::equal(grid, teams).boxes(grid.bounds), {},
                          [&](const Box3& box) { return grid.origin_of(box, 1).size(); });
}

// What legs so long add to the time of a step, as a share of it.
double overhead(std::span<const Index> extents, Index reach, Seconds step_time, Index steps) {
  const auto length = static_cast<double>(steps);
  const double fixed = (kExchange / step_time + kStepsForMemory) / length;
  if (extents.empty()) return fixed;
  double gaps = 0;  // their share of the leg's work
  for (const Index extent : extents) {
    gaps += static_cast<double>(steps * reach) / static_cast<double>(extent);
  }
  const double edges = 0.4 * gaps + 0.5 * gaps * gaps;  // short rows, and corners stepped twice
  const double unevenness = 3 * std::max(0.0, gaps - kWidestGaps);
  return fixed + edges + unevenness + kLagLoss * length * step_time.count();
}

Cadence best_cadence(std::span<const Index> extents, Index reach, Seconds step_time,
                     Seconds longest) {
  Cadence best;
  const auto cost = [&](Index steps) { return overhead(extents, reach, step_time, steps); };
  const auto most_steps = static_cast<Index>(std::min(longest / step_time, 1e9));
  const Index least_legs = extents.empty() ? 1 : 2;
  for (Index steps = 2; steps <= std::min(kMostLegSteps, most_steps / least_legs); ++steps) {
    if (cost(steps) < cost(best.leg_steps)) best.leg_steps = steps;
  }
  if (extents.empty()) return best;
  const Index pyramid_steps = std::ranges::min(extents) / (2 * reach);
  const double short_legs = kShortSuperstep / (step_time * best.leg_steps);
  const auto most_legs = static_cast<Index>(std::clamp<double>(short_legs, kEnoughLegs, kMostLegs));
  best.legs = std::clamp<Index>(std::min(most_steps, pyramid_steps) / best.leg_steps, 1, most_legs);
  return best;
}

Course even_course(const Leg& whole, const Cadence& cadence) {
  const Index legs = ceiling_of(whole.steps, cadence.leg_steps);
  const Index supersteps = ceiling_of(legs, cadence.legs);
  return {supersteps, [=](Index superstep) {
            const Leg numbers = part_of({0, legs}, supersteps, superstep);
            std::vector<Leg> found;
            for (Index number = numbers.first; number < numbers.end(); ++number) {
              found.push_back(part_of(whole, legs, number));
            }
            return found;
          }};
}

// The steps of `rest` count from `steps`.
Course joined(const Course& first, Index steps, const Course& rest) {
  const Index count = first.supersteps;
  const auto legs_of = [count, steps, early = first.legs_of, late = rest.legs_of](Index superstep) {
    if (superstep < count) return early(superstep);
    std::vector<Leg> legs = late(superstep - count);
    for (Leg& leg : legs) leg.first += steps;
    return legs;
  };
  const auto is_review = [count, early = first.is_review, late = rest.is_review](Index superstep) {
    return superstep < count ? early(superstep) : late(superstep - count);
  };
  return {count + rest.supersteps, legs_of, is_review};
}

// A team holds, and exchanges, each image of the grid that a change can come from in a leg.
Index most_steps_for_images(const Grid& grid, Index steps) {
  const auto images = [&] {
    double count = 1;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (grid.wraps.at(axis))
        count *=
            static_cast<double>(1 + 2 * ceiling_of(steps * grid.reach, grid.bounds.extent(axis)));
    }
    return count;
  };
  while (steps > 1 && images() > kMostImages) steps /= 2;
  return steps;
}

// The supersteps stay as they are, since saves count them.
Course with_legs_of_at_most(Index steps, const Course& course) {
  return {course.supersteps, [=](Index superstep) {
            std::vector<Leg> legs;
            for (const Leg& leg : course.legs_of(superstep)) {
              const Index parts = std::max<Index>(ceiling_of(leg.steps, steps), 1);
              for (Index number = 0; number < parts; ++number)
                legs.push_back(part_of(leg, parts, number));
            }
            return legs;
          }};
}

}  // namespace

Leg part_of(const Leg& whole, Index parts, Index number) {
  const Index longer = whole.steps % parts;
  return {whole.first + whole.steps / parts * number + std::min(number, longer),
          whole.steps / parts + (number < longer ? 1 : 0)};
}

Course Schedule::course(const AdvanceCall& call) const {
  if (call.period == 0 || call.steps == 0) return without_reviews(call);
  const auto part = [&](Index steps, Opening opening) {
    return AdvanceCall{steps, opening, call.reach, call.period, {}, call.is_of_0_4};
  };
  if (!call.reviews_at.empty()) {
    const Index steps = std::min(call.reviews_at.front(), call.steps);
    AdvanceCall first = part(steps, call.opening);
    first.period = steps;
    AdvanceCall rest = part(call.steps - steps, Opening::kNone);
    for (const Index end : std::span(call.reviews_at).subspan(1))
      rest.reviews_at.push_back(end - steps);
    return joined(course(first), steps, course(rest));
  }
  const Index periods = ceiling_of(call.steps, call.period);
  const auto end_of = [=](Index period) {
    return std::min(call.steps, (period + 1) * call.period);
  };
  const Course first = without_reviews(part(end_of(0), call.opening));
  const Course whole = without_reviews(part(end_of(0), Opening::kNone));
  const Course last = without_reviews(part(call.steps - end_of(periods - 2), Opening::kNone));
  const auto course_of = [=](Index period) {
    return period == 0 ? first : period + 1 < periods ? whole : last;
  };
  // Its period, and its number in that.
  const auto locate = [=](Index superstep) {
    const Index later = superstep - (first.supersteps + 1);
    return later < 0
               ? std::pair(Index{0}, superstep)
               : std::pair(1 + later / (whole.supersteps + 1), later % (whole.supersteps + 1));
  };
  const auto is_review = [=](Index superstep) {
    const auto [period, number] = locate(superstep);
    return number == course_of(period).supersteps;
  };
  const auto legs_of = [=, length = call.period](Index superstep) {
    const auto [period, number] = locate(superstep);
    if (is_review(superstep)) return std::vector{Leg{end_of(period)}};
    std::vector<Leg> legs = course_of(period).legs_of(number);
    for (Leg& leg : legs) leg.first += period * length;
    return legs;
  };
  const Index later = periods == 1 ? 0 : (periods - 2) * whole.supersteps + last.supersteps;
  return {first.supersteps + later + periods, legs_of, is_review};
}

double Schedule::creep_in_step(Index reach, Index reach_of_cuts) const {
  const Leg usual = without_reviews({superstep_steps, Opening::kNone, reach}).legs_of(0).front();
  return static_cast<double>(creep(reach_of_cuts)) /
         static_cast<double>(std::max<Index>(usual.steps, 1));
}

Schedule plan_schedule(const Grid& grid, const Teams& teams, const StencilOptions& options) {
  const Box3 box = innermost_box(grid, teams);
  const std::vector<Index> extents = cut_extents(grid, box);
  const int cores = std::min(teams.size(0), kExpectedCores);
  const Seconds step_time = options.cell_time * box.size() / cores;
  const Seconds longest = box.size() <= kCellsInCache
                              ? kLongestSuperstep
                              : std::clamp(step_time * kFewestStepsOfLargeBox, kLongestSuperstep,
                                           kLongestSuperstepOfLargeBox);
  const Cadence best = best_cadence(extents, grid.reach, step_time, longest);
  const bool is_given = options.exchange_every && teams.pod_count() > 1;
  const Cadence planned = is_given ? Cadence{*options.exchange_every} : best;
  const bool has_peers = teams.count() > 1;
  const Index old_legs = migration::legs_to_fit_of_0_4(teams.count());
  const Index least_stride = extents.empty() ? 0 : std::ranges::min(extents) / kStridesInBox;
  const Index stride = std::max(planned.leg_steps * grid.reach, least_stride);

  const auto leg_steps = [=](Index reach) {
    return extents.empty() ? planned.leg_steps
                           : std::clamp<Index>(stride / reach, 1, planned.leg_steps);
  };
  const auto creep = [=](Index reach) {
    const auto travel = [&](Index of) { return static_cast<double>(leg_steps(of) * of); };
    const double most = std::max(travel(grid.reach), travel(std::max(reach, grid.reach)));
    return std::min(stride, static_cast<Index>(std::ceil(kCreep * most)));
  };
  const auto cadence = [=](Index reach, bool is_of_0_4) {
    const Index steps = leg_steps(reach);
    if (is_given || extents.empty()) return Cadence{steps, planned.legs};
    if (is_of_0_4) return Cadence{steps, std::min(planned.steps() / steps, kMostLegs)};
    const Index bank = std::min(std::ranges::min(extents) / kSuperstepsInBox / reach,
                                static_cast<Index>(std::min(kLongestBank / step_time, 1e9)));
    return Cadence{steps, std::clamp(bank / steps, planned.legs, kMostLegs)};
  };

  const auto course = [=](const AdvanceCall& call) {
    const auto& [steps, opening, reach, period, reviews_at, is_of_0_4] = call;
    const Cadence usual = cadence(reach, is_of_0_4);
    const bool is_first = opening == Opening::kBySpeed || opening == Opening::kByWorkAndSpeed;
    Course found = even_course({0, steps}, usual);
    const auto start_with = [&](Index supersteps, const Cadence& first) {
      const Index early = supersteps * first.steps();
      found = joined(even_course({0, early}, first), early, even_course({0, steps - early}, usual));
    };
    const Cadence quick{best.leg_steps, is_of_0_4 || !has_peers ? old_legs : kQuickLegs};
    if (is_first && usual.leg_steps > 2 * quick.leg_steps && steps > quick.legs * usual.leg_steps) {
      start_with(1, quick);
    } else if (is_first && !is_of_0_4 && usual.legs > planned.legs &&
               steps > (kShortSuperstepsAtFirst + 1) * usual.steps()) {
      start_with(kShortSuperstepsAtFirst, {usual.leg_steps, planned.legs});
    }
    if (grid.is_periodic())
      found = with_legs_of_at_most(most_steps_for_images(grid.with_reach(reach), usual.leg_steps),
                                   found);
    if (opening < Opening::kByWorkAndSpeed || !has_peers) return found;
    const Index legs = is_of_0_4 ? old_legs : kLegsWithoutSteps;
    return joined({1, [=](Index) { return std::vector<Leg>(legs); }}, 0, found);
  };
  return {stride, cadence(grid.reach, false).steps(), course, creep};
}

}  // namespace polder::stencil
