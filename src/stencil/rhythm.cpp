#include "stencil/rhythm.hpp"

#include "stencil/cuts.hpp"

namespace polder::stencil {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Index kMostLegSteps = 256;

// A longer leg gains nothing, and would hold up saves.
constexpr Seconds kLongestLeg{1};

// What a superstep costs by itself.
constexpr Seconds kBoundary{0.002};

// What a machine may have to sit out, and the share of time that this costs it with no slack.
struct Delay {
  Seconds length;
  double loss = 0;
};
constexpr std::array kDelays{Delay{Seconds(0.04), 0.3},   // the network's tail
                             Delay{Seconds(0.25), 0.3}};  // a pause

// Stepping from memory takes about this much longer than from the cache, once in each leg.
constexpr double kStepsForMemory = 1;

// Few machines give a team more cores than this, and workers cannot know it alike.
constexpr int kExpectedCores = 2;

// The time of a step in legs so long, over the time that the team's own cells take.
double relative_cost(const Grid& grid, const Box3& box, Seconds step_time, Index steps) {
  const auto share = [&](Index ring) {
    const Box3 stepped = grid.origin_of(box, ring);
    return static_cast<double>(stepped.size()) / static_cast<double>(box.size());
  };
  const auto length = static_cast<double>(steps);
  double cost = (share(0) + 4 * share(steps / 2) + share(steps)) / 6;
  cost += (kBoundary / step_time + kStepsForMemory) / length;
  if (box == grid.bounds) return cost;

  // The rim takes about as long as the ring does twice, and all else can wait for a message.
  const Seconds slack = step_time * length * std::max(0.0, 2 - share(steps));
  for (const Delay& delay : kDelays) {
    const double uncovered = std::max(0.0, 1 - slack / delay.length);
    cost += delay.loss * uncovered * uncovered;
  }
  return cost;
}

// The team with the largest ring sets the pace.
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

Rhythm::Rhythm(const Grid& grid, const Teams& teams, const StencilOptions& options) {
  const Box3 box = innermost_box(grid, teams);
  step_time_ = options.cell_time * box.size() / std::min(teams.size(0), kExpectedCores);
  const auto cost = [&](Index steps) { return relative_cost(grid, box, step_time_, steps); };
  for (Index steps = 2; steps <= kMostLegSteps && step_time_ * steps <= kLongestLeg; ++steps) {
    if (cost(steps) < cost(leg_steps_)) leg_steps_ = steps;
  }
  epoch_steps_ = options.exchange_every.value_or(leg_steps_);
  if (teams.pod_count() == 1) epoch_steps_ = std::min(epoch_steps_, leg_steps_);
}

Index Rhythm::steps_before(Index total, Index epoch) const {
  return std::clamp<Index>((epoch - 1) * epoch_steps_, 0, total);
}

Index Rhythm::legs(Index total, Index epoch) const {
  const Index steps = steps_before(total, epoch + 1) - steps_before(total, epoch);
  return std::max<Index>(1, (steps + leg_steps_ / 2) / leg_steps_);
}

Leg Rhythm::leg(Index total, Index epoch, Index number) const {
  const Index count = legs(total, epoch);
  if (number == count) return leg(total, epoch + 1, 0);
  const Index first = steps_before(total, epoch);
  const Index steps = steps_before(total, epoch + 1) - first;
  const Index begin = steps * number / count;
  const Index end = steps * (number + 1) / count;
  return {first + begin, end - begin, steps - end};
}

}  // namespace polder::stencil
