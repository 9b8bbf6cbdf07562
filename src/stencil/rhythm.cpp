#include "stencil/rhythm.hpp"

#include "stencil/census.hpp"

namespace polder::stencil {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Index kMostLegSteps = 256;

// A longer leg would hold up saves, and leave the cuts behind the machines' speeds.
constexpr Seconds kLongestLeg{1};

// Long enough to tell a machine's speed.
constexpr Seconds kShortLeg{0.06};

// What a superstep costs by itself.
constexpr Seconds kBoundary{0.002};

// What a machine may have to sit out, and the share of time that this costs it with no slack.
struct Delay {
  Seconds length;
  double loss = 0;
};
constexpr std::array kDelays{Delay{Seconds(0.04), 0.3},  // the network's tail
                             Delay{Seconds(0.25), 0.2},  // a pause
                             Delay{Seconds(1), 0.1}};    // a core that is slow for a while

// Stepping from memory takes about this much longer than from the cache, once in each leg.
constexpr double kStepsForMemory = 1;

// Where gaps take more of a leg than this, the cuts swing too far to share out the work evenly.
// journal/stencil-on-one-host.md has the measurements.
constexpr double kWidestGaps = 0.2;

// Few machines give a team more cores than this, and workers cannot know it alike.
constexpr int kExpectedCores = 2;

// What legs so long add to the time of a step, as a share of it. journal/stencil-tiling.md has
// the measurements behind the factors.
double overhead(const Grid& grid, const Box3& box, Seconds step_time, Index steps) {
  const auto length = static_cast<double>(steps);
  const double fixed = (kBoundary / step_time + kStepsForMemory) / length;
  if (box == grid.bounds) return fixed;

  double gaps = 0;  // their share of the leg's work. The rim takes a little more.
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis) {
    if (box.extent(axis) == grid.bounds.extent(axis)) continue;
    gaps += static_cast<double>(steps * grid.reach) / static_cast<double>(box.extent(axis));
  }
  const Seconds slack = step_time * length * std::max(0.0, 1 - 2.2 * gaps);
  double waiting = 0;
  for (const Delay& delay : kDelays) {
    const double uncovered = std::max(0.0, 1 - slack / delay.length);
    waiting += delay.loss * uncovered * uncovered;
  }
  const double corners = 0.15 * gaps + 0.5 * gaps * gaps;  // sent and stepped twice
  const double unevenness = 3 * std::max(0.0, gaps - kWidestGaps);
  return fixed + waiting + corners + unevenness;
}

// The team with the most neighbours sets the pace.
Box3 innermost_box(const Grid& grid, const Teams& teams) {
  const Cuts cuts(grid, teams);
  Box3 found;
  for (std::size_t team = 0; team < teams.count(); ++team) {
    if (grid.origin_of(cuts.box(team), 1).size() > grid.origin_of(found, 1).size()) {
      found = cuts.box(team);
    }
  }
  return found;
}

}  // namespace

Rhythm::Rhythm(const Grid& grid, const Teams& teams, const StencilOptions& options)
    : legs_to_act_(Census::legs_to_act(teams.count())) {
  const Box3 box = innermost_box(grid, teams);
  step_time_ = options.cell_time * box.size() / std::min(teams.size(0), kExpectedCores);
  const auto cost = [&](Index steps) { return overhead(grid, box, step_time_, steps); };
  for (Index steps = 2; steps <= kMostLegSteps && step_time_ * steps <= kLongestLeg; ++steps) {
    if (cost(steps) < cost(leg_steps_)) leg_steps_ = steps;
  }
  if (options.exchange_every && teams.pod_count() > 1) leg_steps_ = *options.exchange_every;
}

Rhythm::Course::Course(const Rhythm& rhythm, Index steps, Opening opening)
    : steps_(steps),
      empty_legs_(opening == Opening::kEmptyAndShortLegs ? rhythm.legs_to_act_ : 0),
      short_steps_(static_cast<Index>(kShortLeg / rhythm.step_time_) + 1),
      short_legs_(opening != Opening::kNone && 2 * short_steps_ < rhythm.leg_steps_ &&
                          steps > 2 * rhythm.legs_to_act_ * rhythm.leg_steps_
                      ? 2 * rhythm.legs_to_act_
                      : 0),
      long_legs_(ceiling_of(steps - short_legs_ * short_steps_, rhythm.leg_steps_)) {}

// The long legs are as even as they can be.
Leg Rhythm::Course::operator[](Index number) const {
  if (number < empty_legs_) return {};
  const auto start = [&](Index leg) {
    const Index opening = std::min(leg, short_legs_) * short_steps_;
    const Index rest = steps_ - short_legs_ * short_steps_;
    leg = std::max<Index>(leg - short_legs_, 0);
    return opening + rest / long_legs_ * leg + std::min(leg, rest % long_legs_);
  };
  const Index leg = number - empty_legs_;
  return {start(leg), start(leg + 1) - start(leg)};
}

}  // namespace polder::stencil
