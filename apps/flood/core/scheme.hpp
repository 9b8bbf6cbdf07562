#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

// The local inertial scheme (Bates 2010), one face at a time. The vector kernel repeats these
// operations in this order. Each is exactly rounded, so all processors give the same bits.
// journal/flood-scheme.md has the alternatives and their costs.
namespace flood::scheme {

inline constexpr double kGravity = 9.81;

// The flow that moves the water runs ahead of the flow that is kept, by this share of its change in
// the step. That damps ripples a few cells long, and leaves a steady flow exactly as it is.
inline constexpr double kLead = 1.0 / 32;
inline constexpr float kNewShare = static_cast<float>(1 / (1 + kLead));
inline constexpr float kOldShare = 1 - kNewShare;

// Waves are stable while they cross at most (2 + 4 kLead)^(-1/2) of a cell in a step.
inline constexpr double kWaveLimit = 0.68;

// A face takes at most this much of a cell's water in a step, so no depth can fall below zero.
inline constexpr double kFlowLimit = 0.25;

// Nor is a current faster than this many times the waves of the cell that gives it. The film on the
// brink of a wall would otherwise be too fast for any step.
inline constexpr double kMostFroude = 1.5;
inline constexpr float kMostSquaredSpeed = static_cast<float>(kMostFroude * kMostFroude * kGravity);

// Water that climbs onto a sill passes at most critical flow for its head there, as over a
// broad-crested weir: q^2 = 8/27 g head^3. Dividing that by 1 - kApproach (head / depth)^6 stands
// for the speed of approach. It also lifts this limit where the sill is under 0.3 of the depth, as
// the stair steps of a valley at an angle to the grid are.
inline constexpr float kWeirSquaredSpeed = static_cast<float>(8 * kGravity / 27);
inline constexpr float kApproach = 8.5F;
inline constexpr float kLeastDivisor = 1.0F / 32;

// Down a slope a current may pass kMostFroude, up to a share of its normal speed: Manning's for the
// face's chute. The share is kShareOfEven times the upper cell's depth over the lower one's,
// less 1. So an even sheet or a front runs free, and a fall into deeper water does not.
inline constexpr float kShareOfEven = 2.2F;
inline constexpr float kMostShare = 1.1F;

// A face's chute is the bed's fall across it, up to this many times the fall that leads to it. So
// the crest of a weir or a levee has none, whatever lies below it.
inline constexpr float kMostSteepening = 4;
inline constexpr double kSteepestBed = 0.5;  // beyond which water falls rather than flows

// With no advection, a flow breaks into surges once a flood wave, at 5/3 of the current, outruns
// the equations' own waves. So fast water has as much less inertia as keeps their squared speed at
// this many times the current's. A steady flow stays as it is. The number suffices at any angle to
// the grid, and within kFlowLimit it keeps the waves within kWaveLimit. This current is the flow
// over the mean of both depths: by the greater, a front would heap up.
//
// A face that a front has just reached would gather speed from rest, while the water behind it
// piles up. So on a slope, the squared current is at least twice that of the normal speed, times
// the loss of depth downhill over the sum of both depths. Deep water has a great normal speed, and
// the waves of a lake would grow if they could switch all of it on and off.
inline constexpr double kWaveOverCurrent = 7;
inline constexpr float kHaste = static_cast<float>(8 * kWaveOverCurrent / kGravity);

// Adding this and taking it away rounds a flow to a multiple of 2^-20 m2/s. Finer bits are noise
// that would cost a third of the bytes of halos and saves. Still water then never decays into slow
// denormal arithmetic either, and no flow is -0.
//
// A slope that adds less than half of that in a step moves nothing. So steps under a quarter of a
// second round as much finer as they are shorter.
inline float flow_rounder(double time_step) {
  return std::ldexp(12.0F, std::min(std::ilogb(4 * time_step), 0));
}

// Water moves between cells, and enters them, in whole grains of depth, which is exact. Otherwise a
// steady gain of less than the spacing of floats is rounded away at every step. From a depth of 8 m
// on, a grain is that spacing.
inline constexpr double kGrain = 0x1p-21;
inline constexpr float kGrainScale = 4;  // floats from here to its double are kGrain apart
inline constexpr std::int32_t kExponentBits = 0x7f800000;

// The power of two from which on floats are one of this depth's grains apart.
inline float grain_scale(float depth) {
  return std::bit_cast<float>(std::bit_cast<std::int32_t>(std::max(depth, kGrainScale)) &
                              kExponentBits);
}

// What a depth gets when a running total of kGrain rises from `before` by `more`: as many of its
// own grains as fall due. The total may wrap.
inline std::int32_t due_at(float depth, std::int32_t before, std::int32_t more) {
  const auto size = static_cast<std::uint32_t>(grain_scale(depth) / kGrainScale);
  const std::uint32_t from = static_cast<std::uint32_t>(before) + size / 2;
  return static_cast<std::int32_t>(((from + static_cast<std::uint32_t>(more)) & -size) -
                                   (from & -size));
}

// The friction's power starts from a guess at x^(-1/3) that is made of the float's bits, and takes
// one step of Newton's method. Its scale is the one that saves a multiplication.
inline constexpr std::int32_t kCubeRootBits = 0x5468d000;
inline constexpr std::int16_t kThird = (1 << 16) / 3;
inline constexpr double kPowerScale = 0.3250125;

// kPowerScale x^(7/3), within 0.23%. That moves a steady depth by 0.07%.
inline float scaled_power(float x) {
  const auto guess =
      std::bit_cast<float>(kCubeRootBits - (std::bit_cast<std::int32_t>(x) >> 16) * kThird);
  const float two_thirds = x * guess;
  const float four_thirds = two_thirds * two_thirds;
  return four_thirds * std::fma(-four_thirds, guess, x);
}

// What a time step's length makes of the equations.
struct Coefficients {
  Coefficients(double time_step, double cell_size, float dry_depth)
      : dry_depth(dry_depth),
        gravity(static_cast<float>((1 + kLead) * kGravity * time_step / cell_size)),
        friction(static_cast<float>(cell_size / 2 * kPowerScale)),
        cap(static_cast<float>(kFlowLimit * cell_size / time_step)),
        most_fall(static_cast<float>(kSteepestBed * cell_size)),
        continuity(static_cast<float>(time_step / cell_size)),
        rounder(flow_rounder(time_step)) {}

  float dry_depth;
  float gravity;     // g dt / dx, with the lead
  float friction;    // dx / 2, in the scale of the power
  float cap;         // the fastest current that the step can carry
  float most_fall;   // of the bed, from one cell to the next
  float continuity;  // dt / dx
  float rounder;
};

// The old state on one side of a face.
struct Side {
  float bed = 0;
  float depth = 0;
  float roughness = 0;  // Manning's n squared
  float crossing = 0;   // the sum of the cell's two flows at right angles to the face's
};

// The chutes of a cell's east and south faces share one float. Each keeps its upper half.
inline constexpr int kChuteBits = 16;
inline constexpr std::uint32_t kUpperHalf = ~0U << kChuteBits;

inline float pack_chutes(float east, float south) {
  return std::bit_cast<float>((std::bit_cast<std::uint32_t>(east) & kUpperHalf) |
                              (std::bit_cast<std::uint32_t>(south) >> kChuteBits));
}
inline float east_chute(float chutes) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(chutes) & kUpperHalf);
}
inline float south_chute(float chutes) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(chutes) << kChuteBits);
}

// What a step does at a face.
struct Face {
  float flow = 0;   // m2/s, for the next step
  float moved = 0;  // m, in whole grains of the deeper side
  float speed = 0;  // m/s, that the water which is given would have but for the step's cap
};

// `flow` is the old flow from `here` to `next`, and `chute` is in m, downward in that direction.
//
// Friction is implicit, by one step of Newton's method from the old flow. So a steady flow does not
// depend on the time step, and a thin, fast one does not swing from step to step.
inline Face step_face(const Coefficients& step, float flow, float chute, const Side& here,
                      const Side& next) {
  const float level = here.bed + here.depth;
  const float next_level = next.bed + next.depth;
  const float deeper = std::max(here.depth, next.depth);
  // Rounding could make a face deeper than both its cells, and skipping dry cells inexact.
  const float face = std::min(std::max(level, next_level) - std::max(here.bed, next.bed), deeper);
  if (face < step.dry_depth) return {};

  const float crossing = here.crossing + next.crossing;
  const float speed = std::sqrt(std::fma(crossing * 0.0625F, crossing, flow * flow));
  const float friction = (here.roughness + next.roughness) * step.friction;
  const float drag = speed * friction;
  const float power = scaled_power(face);
  const float upper = here.bed > next.bed ? here.depth : next.depth;
  const float lower = here.bed > next.bed ? next.depth : here.depth;
  const float fall = std::min(std::abs(here.bed - next.bed), step.most_fall);
  const float normal_per_fall = power / (face * friction);  // of the squared speed
  const float per_both = 1 / (here.depth + next.depth);
  const float front =
      std::min(normal_per_fall * (fall + fall), step.cap * step.cap) * ((upper - lower) * per_both);
  const float half_current = flow * per_both;
  const float haste = std::max(half_current * half_current, 0.25F * front) * per_both;
  const float gravity = step.gravity * std::max(haste * kHaste, 1.0F);
  const float force = std::fma(face * (next_level - level), power, drag * flow) /
                      std::fma(drag, gravity + gravity, power);
  const float pushed = std::fma(-gravity, force, flow);

  const float giver = pushed > 0 ? here.depth : next.depth;
  const float evenness = upper / std::max(lower, step.dry_depth);
  const float share = std::clamp(std::fma(kShareOfEven, evenness, -1.0F), 0.0F, kMostShare);
  const float sill = std::max(pushed > 0 ? next.bed - here.bed : here.bed - next.bed, 0.0F);
  const float open = std::max(1 - sill / std::max(giver, step.dry_depth), 0.0F);
  const float cube = open * open * open;
  const float over_sill =
      kWeirSquaredSpeed * cube / std::max(1 - kApproach * cube * cube, kLeastDivisor);
  const float most_speed =
      std::sqrt(std::max(giver * std::min(over_sill, kMostSquaredSpeed),
                         (share * share) * (normal_per_fall * (pushed > 0 ? chute : -chute))));
  const float most = giver * std::min(most_speed, step.cap);
  const float capped = std::clamp(pushed, -most, most);
  const float kept = std::fma(capped, kNewShare, std::fma(flow, kOldShare, step.rounder));
  const float rounder = 1.5F * grain_scale(deeper);
  return {kept - step.rounder, std::fma(capped, step.continuity, rounder) - rounder,
          std::min(std::abs(pushed) / std::max(giver, step.dry_depth), most_speed)};
}

}  // namespace flood::scheme
