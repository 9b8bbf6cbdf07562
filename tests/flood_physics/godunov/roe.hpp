#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "solver.hpp"

// Roe's flux, written so that it dissipates only what a steady flow would not have. A cell holds
// its depth and two flows, and a step reads its four neighbours. It has no branches, so that
// vectors could give the same bits, and each sum is grouped so that mirrored water does.
namespace godunov::roe {

inline float within(float value, float limit) {
  return std::copysign(std::min(std::abs(value), limit), value);
}

inline float if_greater(float one, float other, float then, float otherwise) {
  return one > other ? then : otherwise;
}

// The bits of `value` that are in `kept`, and all those of `set`.
inline float masked(float value, std::int32_t kept, float set) {
  return std::bit_cast<float>((std::bit_cast<std::int32_t>(value) & kept) |
                              std::bit_cast<std::int32_t>(set));
}

inline float times_sign(float value, float of) { return of == 0 ? 0 : of < 0 ? -value : value; }

inline float guess_at_inverse_cube_root(float value) {
  return std::bit_cast<float>(0x5468d000 - (std::bit_cast<std::int32_t>(value) >> 16) * 21845);
}

inline constexpr auto kG = static_cast<float>(kGravity);
inline constexpr float kGrain = 0x1p-21F;  // m, in which rain falls. Water of 1 m moves in the same
inline constexpr float kFinestGrainDepth = 0x1p-6F;  // down to here, grains shrink with the depth
inline constexpr std::int32_t kExponentBits = 0x7f800000;
inline constexpr std::int32_t kFractionBits = 0x007fffff;
inline constexpr float kHalfFraction = 0x1p-127F;  // only the fraction's first bit

// From rest, water reaches critical flow after gaining 1.2 (c - |u|). Counting no more than that
// rules out a standing jump from slow to fast water.
inline constexpr float kMostGain = 1.2F;

// Water is damped in full once Froude's number and the relative step in depth or bed sum to 1/4.
// Calmer water is damped less, down to Lax and Wendroff's scheme, so that small waves keep their
// height.
inline constexpr float kUnrest = 4;

// kPowerScale x^(7/3), within 0.23%.
inline constexpr double kPowerScale = 0.3250125;
inline float scaled_power(float x) {
  const float guess = guess_at_inverse_cube_root(x);
  const float two_thirds = x * guess;
  const float four_thirds = two_thirds * two_thirds;
  return four_thirds * std::fma(-four_thirds, guess, x);
}

// What a time step's length makes of the equations. It is stable while dt / dx times the greatest
// Next::speed is at most 1.
struct Step {
  Step(double dt, double dx, float dry_depth)
      : ratio(static_cast<float>(dt / dx)),
        two_per_ratio(static_cast<float>(2 * dx / dt)),
        dry(dry_depth),
        dry_flow(static_cast<float>(2 * dx / dt * (dry_depth - 2 * kGrain))),
        drag(static_cast<float>(kG * dx / 4 * kTwoToSevenThirds / kPowerScale)),
        friction(static_cast<float>(4 * kG * dt * kPowerScale)),
        quantum(std::ldexp(1.0F, std::ilogb(kG * dt / dx * kGrain))) {}

  static constexpr double kTwoToSevenThirds = 5.0396842;

  float ratio = 0;
  float two_per_ratio = 0;
  float dry = 0;
  float dry_flow = 0;
  float drag = 0;
  float friction = 0;
  float quantum = 0;  // m/s, of velocities. Finer bits are noise, and would decay into denormals
};

// A cell, as the faces on one axis see it.
struct Side {
  float bed = 0;
  float depth = 0;
  float flow = 0;
  float half_normal = 0;  // of its velocity
  float half_along = 0;
  float quarter_drag = 0;  // of dx g n^2 |q| / h^(7/3), in m/s
  float spare = 0;         // twice the flow that a face may take beyond the cell's own
};

struct Derived {
  float half_east = 0;
  float half_south = 0;
  float quarter_drag = 0;
  float spare = 0;
};

// `roughness` is Manning's n squared.
inline Derived derive(const Step& step, float depth, float east, float south, float roughness) {
  const float half_per_depth = 0.5F / std::max(depth, step.dry);
  const float flow = std::sqrt(east * east + south * south);
  // The four faces together can take just what the cell holds, so no depth falls below zero.
  const float spare =
      std::fma(depth, 0.25F * step.two_per_ratio, -0.5F * (std::abs(east) + std::abs(south)));
  return {east * half_per_depth, south * half_per_depth,
          (roughness * step.drag) * flow * scaled_power(half_per_depth), std::max(spare, 0.0F)};
}

// All are 0 at a closed face, and all flows and fluxes are doubled.
struct Face {
  float flow = 0;           // from the first cell to the second
  float quarter_moved = 0;  // of the depth, in whole grains
  float first = 0;          // the flux of normal momentum with the bed's push, as each cell sees it
  float second = 0;
  float along = 0;  // the flux of momentum along the face
  float speed = 0;  // |u| + c
};

inline Face step_face(const Step& step, const Side& a, const Side& b) {
  // The water above the higher bed. Means are weighted by it, so a pool below a ledge has no say.
  const float rise = b.bed - a.bed;
  const float over_a = std::max(std::min(a.depth - rise, a.depth), 0.0F);
  const float over_b = std::max(std::min(b.depth + rise, b.depth), 0.0F);
  const float depth = std::max(over_a, over_b);
  const float two_depths = depth + depth;
  const auto if_open = [&](float value) { return if_greater(depth, step.dry, value, 0.0F); };
  const float tilt = (over_b - over_a) / (over_a + over_b);
  const float mean = a.half_normal + b.half_normal;
  const float half_gain = b.half_normal - a.half_normal;
  const float current = std::fma(tilt, half_gain, mean);
  const float half_drag =
      std::fma(tilt, b.quarter_drag - a.quarter_drag, a.quarter_drag + b.quarter_drag);
  const float wave = std::sqrt(kG * depth);
  const float faster = std::max(std::abs(current), wave);
  const float slack = faster - std::abs(current);
  const float speed = std::abs(current) + wave;
  const float most_flow = depth * speed;
  const float flow_a = within(a.flow, most_flow);
  const float flow_b = within(b.flow, most_flow);
  const float flows = flow_a + flow_b;
  const float jump = flow_b - flow_a;

  // The force that a steady flow would not leave. Water that gathers speed keeps its head, and
  // water that slows keeps its momentum.
  const float deeper = std::max(a.depth, b.depth);
  const float per_deeper = 1 / deeper;
  const float pressed = std::min(a.depth + b.depth, two_depths);
  const float rounder = masked(std::max(deeper, kFinestGrainDepth), kExponentBits, kHalfFraction);
  const float lift =
      (b.bed + b.depth) - (a.bed + a.depth);  // a grain of it is rounding, so lakes rest
  const float half_lift = if_greater(std::abs(lift), kGrain * rounder, kG / 2 * lift, 0.0F);
  const float carrier = if_greater(half_gain, 0.0F, pressed * mean, flows * (depth * per_deeper));
  const float push = std::fma(carrier, half_gain, pressed * half_lift);
  const float force = std::fma(half_drag, flows, push);
  const float force_on_mass = std::fma(carrier, std::min(half_gain, kMostGain / 2 * slack),
                                       std::fma(half_drag, flows, two_depths * half_lift));

  // Twice the time for which it acts, over dx. Friction is implicit, so a film has Manning's flow.
  const float squared = faster * faster;
  const float uneven = std::fma(-std::min(over_a, over_b), per_deeper, 1.0F);
  const float unrest = kUnrest * std::fma(uneven, faster, std::abs(current));
  const float damping = std::min(std::max(unrest, squared * (2 * step.ratio)), faster);
  const float time = damping / std::fma(half_drag, damping, squared);

  // The flow departs from the one upstream only as far as the water is slower than its waves.
  const float upwind = times_sign(jump, current);
  float flow =
      (flows - upwind) + within(std::fma(-time, force_on_mass, upwind), two_depths * slack);
  flow = within(flow, std::fma(depth, step.two_per_ratio, -step.dry_flow));
  flow = std::min(flow, std::fma(2.0F, std::max(a.flow, 0.0F), a.spare));
  flow = std::max(flow, std::fma(2.0F, std::min(b.flow, 0.0F), -b.spare));
  flow = if_open(flow);

  // Momentum is damped by the current and by collisions, not by the waves, which would drag on slow
  // rivers. Without the collisions, a film that shoots into a pool gathers speed without end.
  const float froude = current * time;
  const float mixing = std::abs(current) - std::min(half_gain, 0.0F);
  const float shared = std::fma(-froude, force, std::fma(-mixing, jump, flows * mean));
  const float own = std::fma(-flows, half_gain, push);
  const float along = std::fma(-std::abs(flow * froude), b.half_along - a.half_along,
                               flow * (a.half_along + b.half_along));
  return {flow,
          std::fma(flow, step.ratio / 8, rounder) - rounder,
          if_open(shared + own),
          if_open(shared - own),
          if_open(along),
          if_open(speed)};
}

struct Next {
  float depth = 0;
  float east = 0;
  float south = 0;
  float speed = 0;  // |u| + |v| + 2 c, which limits the step
};

inline Next step_cell(const Step& step, float old_depth, float old_east, float old_south,
                      float quarter_drag, float roughness, const Face& west, const Face& east,
                      const Face& north, const Face& south) {
  const float gain =
      (west.quarter_moved - east.quarter_moved) + (north.quarter_moved - south.quarter_moved);
  const float depth = std::max(std::fma(4.0F, gain, old_depth), 0.0F);

  // A closed face brings no slope, so its half of the cell has no friction either.
  const float relief = std::fma(quarter_drag, 2 * step.ratio, 1.0F);
  const auto pushed = [&](float flow, const Face& from, const Face& to, float sideways) {
    return std::fma((from.second - to.first) + sideways, step.ratio / 2,
                    if_greater(std::min(from.speed, to.speed), 0.0F, flow, flow * relief));
  };
  const float x = pushed(old_east, west, east, north.along - south.along);
  const float y = pushed(old_south, north, south, west.along - east.along);

  // Implicit friction, solved exactly. Flows are then counted in whole quanta of velocity.
  const float power = scaled_power(depth);
  const float resisted = std::fma(roughness * step.friction, std::sqrt(x * x + y * y), power);
  const float unit = masked(depth, kExponentBits, 0.0F) * step.quantum;
  const float kept = (power + power) / ((power + std::sqrt(power * resisted)) * unit);
  const float most_units = masked(depth, kFractionBits, 1 / step.quantum);

  // No cell outruns the fastest signal at its faces, as a film beside deep water otherwise could.
  const float speed_x = std::max(west.speed, east.speed);
  const float speed_y = std::max(north.speed, south.speed);
  const auto finished = [&](float flow, float speed) {
    return if_greater(depth, step.dry,
                      std::fma(std::nearbyint(within(flow * kept, most_units * speed)), unit, 0.0F),
                      0.0F);
  };
  const float wave = std::sqrt(kG * depth);
  return {depth, finished(x, speed_x), finished(y, speed_y),
          std::max(speed_x, wave) + std::max(speed_y, wave)};
}

}  // namespace godunov::roe
