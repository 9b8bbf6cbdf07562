#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

// The local inertial scheme (Bates 2010), one face at a time. The vector kernel repeats these
// operations in this order. Each is exactly rounded, so all processors give the same bits.
// journal/flood-scheme.md has the alternatives and their costs.
namespace flood::scheme {

inline constexpr double kGravity = 9.81;

// The flow that moves the water runs ahead of the flow that is kept, by this share of its change in
// the step. That damps ripples a few cells long, and leaves a steady flow exactly as it is.
inline constexpr double kLead = 1.0 / 32;
inline constexpr float kNewShare = static_cast<float>(1 / (1 + kLead));

// Waves are stable while they cross at most (2 + 4 kLead)^(-1/2) of a cell in a step.
inline constexpr double kWaveLimit = 0.68;

// With no advection, nothing takes energy out of a bore or of a jet into a hollow. So in a current
// the lead grows to that of a viscosity of twice its speed times the cell's size, as far as the
// waves leave room in the step. No step is shortened for it. What haste adds to the waves counts
// threefold, as the limit of a chute needs room too.
inline constexpr float kViscosity = 8;
inline constexpr double kRoom = 0.46;

// A face takes at most this much of a cell's water in a step, so no depth can fall below zero.
inline constexpr double kFlowLimit = 0.25;

// Nor is a current faster than this many times the waves of the cell that gives it. The film on the
// brink of a wall would otherwise be too fast for any step.
inline constexpr double kMostFroude = 1.5;
inline constexpr float kMostSquaredSpeed = static_cast<float>(kMostFroude * kMostFroude * kGravity);

// Water that climbs onto a crest passes at most critical flow for its head there, as over a
// broad-crested weir: q^2 = 8/27 g head^3. The speed of approach divides that by 1 - r^2 / 2, where
// r is the head over the depth before the crest. Taking away r^16 / 2 as well lifts the limit for a
// bump of under a tenth of that depth, and where there is no crest.
inline constexpr float kWeirSquaredSpeed = static_cast<float>(8 * kGravity / 27);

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
// over the mean of both depths: by the greater, a front would heap up. The flow at right angles
// counts too, up to the step's cap, or a valley's water would swing from side to side.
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
// second, or an eighth for each metre of a cell, round as much finer as they are shorter.
inline float flow_rounder(double time_step, double cell_size) {
  return std::ldexp(12.0F, std::min(std::ilogb(time_step * std::min(4.0, 8 / cell_size)), 0));
}

// A film's flow is small, and its lead is great, so a step takes the kept flow only a little of the
// way. Water under this depth rounds as much finer as it is thinner, or that flow would stall.
inline constexpr float kFilmDepth = 0.125F;

// Water moves between cells, and enters them, in whole grains of depth, which is exact. Otherwise a
// steady gain of less than the spacing of floats is rounded away at every step. From a depth of 8 m
// on, a grain is that spacing.
inline constexpr double kGrain = 0x1p-21;
inline constexpr float kGrainScale = 4;  // floats from here to its double are kGrain apart
inline constexpr std::int32_t kExponentBits = 0x7f800000;

inline float power_of_two_in(float value) {
  return std::bit_cast<float>(std::bit_cast<std::int32_t>(value) & kExponentBits);
}

// The power of two from which on floats are one of this depth's grains apart.
inline float grain_scale(float depth) { return power_of_two_in(std::max(depth, kGrainScale)); }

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
        room(static_cast<float>(kRoom * cell_size / time_step)),
        rounder(flow_rounder(time_step, cell_size) / kFilmDepth) {}

  float dry_depth;
  float gravity;     // g dt / dx, with the lead
  float friction;    // dx / 2, in the scale of the power
  float cap;         // the fastest current that the step can carry
  float most_fall;   // of the bed, from one cell to the next
  float continuity;  // dt / dx
  float room;        // the most for `gravity` as a viscosity, times the sum of both depths
  float rounder;     // of flows, for each metre of depth up to kFilmDepth
};

// The old state on one side of a face.
struct Side {
  float bed = 0;
  float depth = 0;
  float roughness = 0;  // Manning's n squared
  float crossing = 0;   // the sum of the cell's two flows at right angles to the face's
};

// The constants of a cell's east and south faces share one float. Each keeps its upper half.
inline constexpr int kHalfBits = 16;
inline constexpr std::uint32_t kUpperHalf = ~0U << kHalfBits;

inline float pack_faces(float east, float south) {
  return std::bit_cast<float>((std::bit_cast<std::uint32_t>(east) & kUpperHalf) |
                              (std::bit_cast<std::uint32_t>(south) >> kHalfBits));
}
inline float east_half(float faces) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(faces) & kUpperHalf);
}
inline float south_half(float faces) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(faces) << kHalfBits);
}

// The top of a weir or a levee, or a gap in one, as water meets it at a face.
struct Crest {
  float height = 0;          // m, above the ground before it. 0 if the face has none
  float squared_width = 1;   // of the crest's length over the face's, which is less at an angle
  bool is_backward = false;  // whether that water runs west or north
};

// In a half, the width takes the height's last four bits, and counts sixteenths from 1. The
// sign is the direction.
inline constexpr std::uint32_t kWidthUnit = 1U << kHalfBits;
inline constexpr std::uint32_t kWidthBits = 15 * kWidthUnit;
inline constexpr float kWidthScale = 1.0F / (16 * kWidthUnit);

inline float pack_crest(const Crest& crest) {
  const auto width = static_cast<std::uint32_t>(std::lround(16 * crest.squared_width) - 1);
  const float height = crest.is_backward ? -crest.height : crest.height;
  return std::bit_cast<float>((std::bit_cast<std::uint32_t>(height) & ~kWidthBits) |
                              width * kWidthUnit);
}
inline Crest unpack_crest(float half) {
  const auto bits = std::bit_cast<std::uint32_t>(half);
  return {std::abs(std::bit_cast<float>(bits & ~kWidthBits)),
          static_cast<float>((bits & kWidthBits) + kWidthUnit) * kWidthScale, half < 0};
}

// The greatest squared speed, in the cell that gives it, of water that climbs onto a crest.
inline float squared_speed_onto(const Crest& crest, float head, float giver) {
  if (crest.height == 0) return std::numeric_limits<float>::infinity();
  const float r = head / (head + crest.height);
  const float r2 = r * r;
  const float r8 = (r2 * r2) * (r2 * r2);
  return (2 * kWeirSquaredSpeed * crest.squared_width) * (head * head * head) /
         (((2 - r2) - r8 * r8) * (giver * giver));
}

// What a step does at a face.
struct Face {
  float flow = 0;   // m2/s, for the next step
  float moved = 0;  // m, in whole grains of the deeper side
  float speed = 0;  // m/s, that the water which is given would have but for the step's cap
};

// `flow` is the old flow from `here` to `next`, and `chute` is in m, downward in that direction.
// `crest` is as pack_crest.
//
// Friction is implicit, by one step of Newton's method from the old flow. So a steady flow does not
// depend on the time step, and a thin, fast one does not swing from step to step.
inline Face step_face(const Coefficients& step, float flow, float chute, float crest,
                      const Side& here, const Side& next) {
  const float level = here.bed + here.depth;
  const float next_level = next.bed + next.depth;
  const float deeper = std::max(here.depth, next.depth);
  // Rounding could make a face deeper than both its cells, and skipping dry cells inexact.
  const float face = std::min(std::max(level, next_level) - std::max(here.bed, next.bed), deeper);
  if (face < step.dry_depth) return {};

  const float crossing = here.crossing + next.crossing;
  const float speed = std::sqrt(crossing * 0.0625F * crossing + flow * flow);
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
  const float half_current =
      std::min(speed * per_both, std::max(std::abs(flow) * per_both, 0.5F * step.cap));
  const float haste = std::max(half_current * half_current, 0.25F * front) * per_both;
  const float of_waves = step.gravity * std::max(haste * kHaste, 1.0F);
  const float of_kept = kNewShare * of_waves;
  const float of_lead = std::min(kViscosity * half_current * per_both,
                                 step.room * per_both + step.gravity - 1.5F * of_waves);
  const float gravity = std::max(of_waves, of_kept + of_lead);
  const float force =
      (face * (next_level - level) * power + drag * flow) / (drag * (gravity + gravity) + power);
  const float pushed = flow - gravity * force;

  const float giver = pushed > 0 ? here.depth : next.depth;
  const float evenness = upper / std::max(lower, step.dry_depth);
  const float share = std::clamp(kShareOfEven * evenness - 1, 0.0F, kMostShare);
  const bool meets = (pushed > 0) != (crest < 0);
  const float onto_crest = squared_speed_onto(unpack_crest(meets ? crest : 0), face, giver);
  const float most_speed = std::sqrt(std::min(
      onto_crest, std::max(giver * kMostSquaredSpeed,
                           (share * share) * (normal_per_fall * (pushed > 0 ? chute : -chute)))));
  const float most = giver * std::min(most_speed, step.cap);
  const float capped = std::clamp(pushed, -most, most);
  const float kept_rounder = step.rounder * power_of_two_in(std::min(deeper, kFilmDepth));
  const float kept = (capped - flow) * (of_kept / gravity) + (flow + kept_rounder);
  const float rounder = 1.5F * grain_scale(deeper);
  return {
      kept - kept_rounder, std::fma(capped, step.continuity, rounder) - rounder,
      std::min(std::abs(flow - of_waves * force) / std::max(giver, step.dry_depth), most_speed)};
}

}  // namespace flood::scheme
