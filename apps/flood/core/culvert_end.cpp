#include "core/culvert_end.hpp"

#include <cmath>

#include "core/culvert.hpp"
#include "core/grains.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

// In each round trip the flow may grow by this share of itself, and of the flow that would bring
// one cell up to its level. Even a pit of one cell then settles.
constexpr double kGrowthOfFlow = 0.25;
constexpr double kGrowthForPit = 0.2;
// The rest are shares of the flow that would do so in one step. A fall that is more than a ripple
// lets it grow by this much more, since the outlet sends back what a pit has no room for.
constexpr double kGrowthForFall = 0.06;
constexpr double kRipple = 0.04;  // m
// It changes either way by this share, for the fall that is to spare. With 0.1 a pit overshoots.
constexpr double kChangeForFall = 0.3;
// That of all strands together, once the flow is nearly steady.
constexpr double kChangeWhenSteady = 0.12;

// Such late changes feed a seiche, so each end damps the waves in its own cell at once, so many
// times as strongly. A wave is the rise of about the last round trips.
constexpr double kDampingAtOutlet = 4;
constexpr double kDampingAtInlet = 1;
constexpr double kRoundTripsOfWave = 4;
constexpr double kRoundTripsOfHolding = 4;  // for which the outlet keeps what it has held back
constexpr double kWaveUnit = 1e-6;          // m
constexpr double kHighestWave = 1e3;        // m

constexpr float kMostApproach = 0.5F;  // velocity head over depth, as in critical flow

double fall_between(const Signal& from, const Signal& to) {
  return (double{from.bed} - to.bed) + (double{from.depth} - to.depth);
}

double wave_of(const NodeState& state) { return state.is_on * kWaveUnit; }

}  // namespace

CulvertEnd::CulvertEnd(const Culvert& culvert, const Setting& setting, NodeState& state)
    : culvert_(culvert),
      at_(setting),
      area_per_step_(setting.cell_size * setting.cell_size / setting.step),
      state_(state),
      said_before_(state.said),
      wave_before_(wave_of(state)) {}

void CulvertEnd::sense(float bed, const WaterView& old, Index row, Index column) {
  const float depth = *old.depth.at(row, column) + head_around(old, row, column);
  state_.said = {said_before_.taken, bed, depth, Signal::kPlain};
  if (said_before_.kind == Signal::kNone) return;
  const double wave = (wave_before_ + (depth - said_before_.depth)) *
                      (1 - 1 / (kRoundTripsOfWave * at_.round_trip_steps));
  state_.is_on =
      static_cast<std::int32_t>(std::clamp(wave, -kHighestWave, kHighestWave) / kWaveUnit);
}

// All that it takes or gives must pass the faces of one cell, which lowers the water at an inlet
// and heaps it up at an outlet. This is how far the water around stands above that cell's.
float CulvertEnd::head_around(const WaterView& old, Index row, Index column) const {
  const float depth = *old.depth.at(row, column);
  // A pump's current would pass for its own, and so feed its flow.
  if (depth == 0 || at_.is_beside_pump) return 0;
  const float gain = (*old.east.at(row, column - 1) - *old.east.at(row, column)) +
                     (*old.south.at(row - 1, column) - *old.south.at(row, column));
  const auto [out, in] = std::minmax(
      {0.0F, *old.east_velocity.at(row, column - 1), -*old.east_velocity.at(row, column),
       *old.south_velocity.at(row - 1, column), -*old.south_velocity.at(row, column)});
  // A current or a wave that only passes by does not count.
  const auto own =
      static_cast<float>((gain > 0 ? state_.flow : state_.heard.flow) * at_.crowd / at_.cell_size);
  const float most = std::min(std::abs(gain), own) / depth;
  const float speed = std::min(gain > 0 ? in : -out, most);
  // Or a cell that runs dry would seem to have ever more head.
  if (gain > 0)
    return std::min(speed * speed * scheme::kHeadPerSquaredSpeed, kMostApproach * depth);
  // Water arrives at rest, and so also slows what leaves (`dilution` in scheme-inl.hpp).
  return -std::min(speed * (speed + 2 * most) * scheme::kHeadPerSquaredSpeed, depth);
}

// Of the flow in a round trip, for each metre. However short the step is, the water in the barrel
// has its own inertia.
double CulvertEnd::most_change(double gain, double area) const {
  return std::min(gain * area_per_step_, scheme::kGravity * at_.share * area / culvert_.length *
                                             at_.step * at_.round_trip_steps);
}

double CulvertEnd::wave_gain() const {
  return most_change(kChangeWhenSteady * std::min(at_.share, 1 / at_.crowd),
                     culvert_.width * culvert_.height);
}

double CulvertEnd::more_let_out() const {
  const double held = static_cast<double>(state_.heard.taken - state_.given) * scheme::kGrain;
  const double in_round_trip = held * area_per_step_ / at_.round_trip_steps;
  // A tide is no wave, so it holds back no more than a round trip brings.
  return std::max(
      in_round_trip / kRoundTripsOfHolding - kDampingAtOutlet * wave_gain() * wave_of(state_),
      in_round_trip - state_.heard.flow);
}

// An inlet cannot tell a lake from a pit. So an outlet that is about to rise above it takes no more
// than its faces pass on.
double CulvertEnd::room(float surplus) const {
  if (state_.heard.kind != Signal::kPlain || state_.flow > state_.heard.flow) return HUGE_VAL;
  const double below = fall_between(state_.heard, state_.said) + kRipple;
  const bool fills_up = said_before_.kind == Signal::kSendsBack ||
                        std::max(state_.said.depth - said_before_.depth, 0.0F) > below;
  return fills_up ? std::max(below - surplus, 0.0) : HUGE_VAL;
}

double CulvertEnd::let_in() const {
  const Signal& here = state_.said;
  const Signal& there = state_.heard;
  if (there.kind == Signal::kNone) return 0;
  const double floor = culvert_.invert.value_or(std::max(here.bed, there.bed));
  const auto [inlet, conductance, area] = capacity_of(culvert_, here.bed - floor + here.depth);
  if (inlet == 0) return 0;

  const double refused = there.kind == Signal::kSendsBack ? there.flow : 0;
  // A trickle that followed every ripple would pump water uphill.
  const double most_damping = state_.flow / at_.round_trip_steps;
  const double damping =
      std::clamp(kDampingAtInlet * wave_gain() * (wave_of(state_) - wave_before_), -most_damping,
                 most_damping);
  const double last = std::max(state_.flow + damping - 2 * refused / at_.round_trip_steps, 0.0);
  // The flow follows the fall that is to spare as if it had inertia. Or it would answer the waves
  // that it makes itself, too late, and pulse.
  const double fall = fall_between(here, there);
  const double needed = last * last / (at_.share * at_.share * conductance);
  const double spare = fall - needed;
  if (spare == 0) return std::min(at_.share * inlet, last);
  // It must hurry only if that fall is a large one. Nor is it filling a pit, if the outlet stands
  // too high by less than one step's water.
  const double large = std::max({std::abs(fall), needed, spare < 0 ? last / area_per_step_ : 0});
  const double haste = std::min(std::abs(spare) / large, 1.0);
  const double gain =
      std::max(kChangeForFall * haste * haste * haste / at_.crowd, kChangeWhenSteady * at_.share);
  const double change = std::abs(spare) * most_change(gain, area);
  const double growth =
      kGrowthOfFlow * last + (kGrowthForPit * std::max(fall, 0.0) / at_.round_trip_steps +
                              kGrowthForFall * std::max(fall - kRipple, 0.0)) *
                                 area_per_step_ / at_.crowd;
  const double steady = at_.share * std::sqrt(conductance * std::max(fall, 0.0));
  return std::min(at_.share * inlet,
                  std::clamp(steady, last - change / at_.round_trip_steps,
                             last + std::min(change, growth) / at_.round_trip_steps));
}

}  // namespace flood
