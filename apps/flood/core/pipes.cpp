#include "core/pipes.hpp"

#include <cmath>

#include "core/culvert.hpp"
#include "core/grains.hpp"

namespace flood {
namespace {

// An end learns only after a round trip what its water has done to the other. So in each round
// trip its flow may grow by this share of itself, and of the flow that would bring one cell up to
// its level. Even a pit of one cell then settles (journal/flood-structures.md).
constexpr double kGrowthOfFlow = 0.25;
constexpr double kGrowthForPit = 0.2;
// The same share, either way, for the fall that is to spare. With 0.1 a pit overshoots.
constexpr double kChangeForFall = 0.3;
// That of all strands together, once the flow is nearly steady. More would feed a seiche.
constexpr double kChangeWhenSteady = 0.12;

// The most grains, up to so many, that change this depth exactly.
std::int64_t whole_grains(double grains, float depth) {
  const double size = scheme::grain_scale(depth) / scheme::kGrainScale;
  return static_cast<std::int64_t>(std::floor(grains / size) * size);
}

float depth_of(std::int64_t grains) {
  return static_cast<float>(static_cast<double>(grains) * scheme::kGrain);
}

// Water is on its way for a count of steps, which may have grown shorter since it entered. So it
// leaves only a little faster than it came. Returns the grains that do.
std::int64_t let_out(NodeState& state, float depth, double cell_area_per_step) {
  constexpr double kCatchingUp = 1.02;
  const auto waiting = static_cast<double>(state.heard.taken - state.given);
  const double flow = std::max<double>(state.since, state.heard.flow);
  const double rounding = 2 *
                          (scheme::grain_scale(depth) + scheme::grain_scale(state.heard.depth)) /
                          scheme::kGrainScale;
  // The signals of release 0.4.0 have no flow.
  const double most =
      flow > 0 ? kCatchingUp * flow / cell_area_per_step / scheme::kGrain + rounding : waiting;
  const std::int64_t given = whole_grains(std::min(waiting, most), depth);
  state.since = waiting > most ? flow : 0;
  state.given += given;
  return given;
}

// These give the m3/s that are to enter at an end.

double pumped(const Pump& pump, const Tick& tick, NodeState& state) {
  const float level = state.said.bed + state.said.depth;
  state.is_on = !pump.levels || level >= pump.levels->start_level ||
                (state.is_on && level > pump.levels->stop_level);
  return state.is_on ? pump.discharge.integral(tick.start, tick.end()) / tick.length : 0;
}

double let_in(const Culvert& culvert, double share, const NodeState& state, double round_trip_steps,
              double cell_area_per_step) {
  const Signal& here = state.said;
  const Signal& there = state.heard;
  if (!there.is_sent || here.depth == 0) return 0;
  const double floor = culvert.invert.value_or(std::max(here.bed, there.bed));
  const double head = here.bed - floor + here.depth;
  const double tail = there.bed - floor + there.depth;
  const double fills_pit = std::max(head - tail, 0.0) * cell_area_per_step / round_trip_steps;
  const double growth = kGrowthOfFlow * state.flow + kGrowthForPit * fills_pit;
  const auto [inlet, conductance] = capacity_of(culvert, head);
  if (inlet == 0) return 0;
  // The flow follows the fall that is to spare as if it had inertia. Or it would answer the waves
  // that it makes itself, too late, and pulse.
  const double flow = state.flow / share;
  const double spare = head - tail - flow * flow / conductance;
  if (spare == 0) return std::min<double>(share * inlet, state.flow);
  // It must hurry only if that fall is a large one. Nor is it filling a pit, if the outlet stands
  // too high by less than one step's water.
  const double large = std::max({std::abs(head - tail), flow * flow / conductance,
                                 spare < 0 ? state.flow / cell_area_per_step : 0});
  const double haste = std::min(std::abs(spare) / large, 1.0);
  const double gain = std::max(kChangeForFall * haste * haste * haste, kChangeWhenSteady * share);
  const double change = gain * std::abs(spare) * cell_area_per_step / round_trip_steps;
  const double steady = share * std::sqrt(conductance * std::max(head - tail, 0.0));
  return std::min(share * inlet,
                  std::clamp(steady, state.flow - change,
                             state.flow + std::min(change, growth / round_trip_steps)));
}

std::vector<Pipes::End> ends_of(const Problem& problem) {
  std::vector<Pipes::End> ends;
  for (std::size_t pipe = 0; pipe < problem.pipes.size(); ++pipe) {
    for (const Pipe::Strand& strand : problem.pipes[pipe].strands) {
      for (const auto& [row, column] : {strand.from, strand.to})
        ends.push_back({row, column, ends.size(), pipe, strand.delay()});
    }
  }
  return ends;
}

}  // namespace

Pipes::Pipes(const Problem& problem) : problem_(problem), ends_(ends_of(problem)) {}

bool Pipes::end_in(const Window& cells) const {
  bool is_found = false;
  ends_.for_each_in(cells, [&](const End&) { is_found = true; });
  return is_found;
}

void Pipes::convey(const Tick& tick, const GroundView& ground, const Nodes& nodes,
                   const WaterView& old, const Forced& forced, const Window& cells,
                   const Window& box) const {
  ends_.for_each_in(cells, [&](const End& end) {
    const auto& [row, column, node, pipe, delay] = end;
    NodeState state = nodes.old(node);
    // It goes by the water that the last step has left, as a gauge there shows it.
    state.said = {state.said.taken, *ground.bed.at(row, column), *old.depth.at(row, column), 1};
    state =
        step_end(end, tick, state, *forced.depth.at(row, column), *forced.arrived.at(row, column));
    if (box.contains(row, column)) nodes.set(node, state);
  });
}

NodeState Pipes::step_end(const End& end, const Tick& tick, NodeState state, float& depth,
                          float& arrived) const {
  const double area_per_step = problem_.cell_size * problem_.cell_size / tick.length;
  const std::int64_t given = let_out(state, depth, area_per_step);
  depth += depth_of(given);
  arrived += depth_of(given);

  const Pipe& pipe = problem_.pipes[end.pipe];
  const double share = 1 / static_cast<double>(pipe.strands.size());
  double flow = 0;
  if (const auto* culvert = std::get_if<Culvert>(&pipe.kind)) {
    const double round_trip_steps = 2 * static_cast<double>(end.delay + 2);
    if (end.is_first() || !culvert->has_flap)
      flow = let_in(*culvert, share, state, round_trip_steps, area_per_step);
  } else if (end.is_first()) {
    flow = share * pumped(std::get<Pump>(pipe.kind), tick, state);
  }
  flow = std::min(flow, depth * area_per_step);

  const double due =
      std::min(state.owed + flow / area_per_step / scheme::kGrain, depth / scheme::kGrain);
  const std::int64_t taken = whole_grains(due, depth);
  depth -= depth_of(taken);
  state.said.taken += taken;
  state.owed = due - static_cast<double>(taken);
  state.said.flow = state.flow = static_cast<float>(flow);
  return state;
}

}  // namespace flood
