#include "stencil/migration/schedule_of_0_3.hpp"

#include <cmath>

namespace polder::stencil::migration {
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

// The cells that come before each place along the axis.
std::vector<double> cells_before(const Box3& box, std::size_t axis) {
  const Index cross_section = box.size() / box.extent(axis);
  std::vector<double> cells{0};
  while (std::ssize(cells) <= box.extent(axis)) {
    cells.push_back(cells.back() + static_cast<double>(cross_section));
  }
  return cells;
}

std::size_t axis_to_cut(const Grid& grid, const Box3& box) {
  constexpr std::array kRowPreference{1.4, 1.1};
  std::array<double, 3> appeals{-1, -1, -1};
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis) {
    const std::vector<double> cells = cells_before(box, axis);
    appeals.at(axis) = static_cast<double>(std::ranges::upper_bound(cells, 0.6 * cells.back()) -
                                           std::ranges::upper_bound(cells, 0.4 * cells.back()));
  }
  appeals[2] /= kRowPreference.at(grid.first_axis);
  return std::ranges::max_element(appeals) - appeals.begin();
}

// The box with the most neighbours, if the teams [first, end) have equal shares of `box`.
Box3 innermost_box(const Grid& grid, const Teams& teams, std::size_t first, std::size_t end,
                   const Box3& box) {
  if (box.empty()) return {};
  if (end - first == 1) return box;
  const std::size_t middle = teams.middle(first, end);
  const std::size_t axis = axis_to_cut(grid, box);
  const std::vector<double> cells = cells_before(box, axis);
  const double due =
      cells.back() * static_cast<double>(middle - first) / static_cast<double>(end - first);
  const auto error = [&](double before) { return std::abs(before - due); };
  Box3 low = box;
  Box3 high = box;
  high.begin[axis] += std::ranges::min_element(cells, {}, error) - cells.begin();
  low.end[axis] = high.begin[axis];
  low = innermost_box(grid, teams, first, middle, low);
  high = innermost_box(grid, teams, middle, end, high);
  return grid.origin_of(high, 1).size() > grid.origin_of(low, 1).size() ? high : low;
}

// From a report until the cuts followed it.
Index legs_to_act(std::size_t teams) {
  constexpr std::size_t kRadix = 8;
  Index stages = 0;
  for (std::size_t reached = 1; reached < teams; reached *= kRadix) ++stages;
  return teams == 1 ? 0 : stages + 1;
}

struct Rhythm {
  Index leg_steps = 1;
  Index short_steps = 0;
  Index legs_to_act = 0;

  // Legs of no steps, short ones, and long ones that are as even as they can be.
  Course course(Index steps, Opening opening) const {
    const Index empty_legs = opening == Opening::kByWorkAndSpeed ? legs_to_act : 0;
    const bool starts_short = opening != Opening::kNone && 2 * short_steps < leg_steps &&
                              steps > 2 * legs_to_act * leg_steps;
    const Index short_legs = starts_short ? 2 * legs_to_act : 0;
    const Index rest = steps - short_legs * short_steps;
    const Index long_legs = ceiling_of(rest, leg_steps);
    const auto start = [=, short_steps = short_steps](Index leg) {
      const Index opened = std::min(leg, short_legs) * short_steps;
      leg = std::max<Index>(leg - short_legs, 0);
      return opened + rest / long_legs * leg + std::min(leg, rest % long_legs);
    };
    return {empty_legs + short_legs + long_legs, [=](Index superstep) {
              const Index leg = superstep - empty_legs;
              return std::vector{leg < 0 ? Leg{} : Leg{start(leg), start(leg + 1) - start(leg)}};
            }};
  }
};

}  // namespace

Schedule schedule_of_0_3(const Grid& grid, const Teams& teams, const StencilOptions& options) {
  const Box3 box = innermost_box(grid, teams, 0, teams.count(), grid.bounds);
  const Seconds step_time =
      options.cell_time * box.size() / std::min(teams.size(0), kExpectedCores);
  Rhythm rhythm{.short_steps = static_cast<Index>(kShortLeg / step_time) + 1,
                .legs_to_act = legs_to_act(teams.count())};
  const auto cost = [&](Index steps) { return overhead(grid, box, step_time, steps); };
  for (Index steps = 2; steps <= kMostLegSteps && step_time * steps <= kLongestLeg; ++steps) {
    if (cost(steps) < cost(rhythm.leg_steps)) rhythm.leg_steps = steps;
  }
  if (options.exchange_every && teams.pod_count() > 1) rhythm.leg_steps = *options.exchange_every;
  const Index stride = rhythm.leg_steps * grid.reach;
  return {stride, rhythm.leg_steps, [=](const AdvanceCall& call) {
            Rhythm reaching = rhythm;  // which is the same for all that those releases could ask
            reaching.leg_steps = std::max<Index>(stride / call.reach, 1);
            return reaching.course(call.steps, call.opening);
          }};
}

}  // namespace polder::stencil::migration
