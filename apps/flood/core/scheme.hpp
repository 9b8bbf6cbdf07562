#pragma once

// The constants of the scheme, which scheme-inl.hpp defines: the full shallow-water equations on a
// staggered grid. journal/flood-staggered.md has the alternatives and their costs.
namespace flood::scheme {

inline constexpr double kGravity = 9.81;

// The pressure comes from a depth that runs ahead by a share of its change in the step. Without
// that, waves across a current along the grid would grow. A steady flow stays exactly as it is.
inline constexpr float kLeastLead = 1.0F / 32;
inline constexpr double kLeadPerCourant = 0.35;

// A step is stable while (1 - u dt/dx)^2 >= (2 + 4 lead) g h (dt/dx)^2, which is about
// kCurrentWeight u + kWaveWeight h^(1/2) <= dx/dt. A rough sheet's flood wave must also stay within
// a cell.
inline constexpr float kCurrentWeight = 1.2F;
inline constexpr float kWaveWeight = 4.606F;  // g^(1/2) / 0.68
inline constexpr float kFloodWave = 5.0F / 3;

// A cell's momentum moves with the mean of its two flows, but with no more than this many times the
// flow that brings it. Or a film that falls into a pond would lend its speed to the whole pond.
inline constexpr float kMostCarrier = 1.5F;

// Water that is shallower than this share of the water beside it lends it less than its speed.
inline constexpr float kFilmShare = 1.0F / 3;

// A face takes its giver's depth alone from a Froude number of 0.7 on, and in a bore: where a cell
// slows its water by a tenth of the waves' speed.
inline constexpr float kUnrestPerSquaredSpeed = static_cast<float>(2 / kGravity);
inline constexpr float kUnrestPerSlowing = static_cast<float>(10 * 0.68 / kGravity);

// A flow sets in gradually between the dry depth and twice that, or a steady drizzle would pulse.
inline constexpr float kOnset = 1.96875F;

// Slower water rests. So a lake's rounded level moves nothing, and nothing becomes denormal.
inline constexpr float kLeastSpeed = 0x1p-20F;  // m/s

inline constexpr float kHeadPerSquaredSpeed = static_cast<float>(0.5 / kGravity);
inline constexpr float kCritical = static_cast<float>(8 * kGravity / 27);  // q^2 over head^3

// What a time step's length makes of the equations.
struct Coefficients {
  Coefficients(double time_step, double cell_size, float dry_depth)
      : dry_depth(dry_depth),
        onset(-kOnset * dry_depth),
        courant(static_cast<float>(time_step / cell_size)),
        half_courant(courant / 2),
        gravity(static_cast<float>(kGravity * time_step / cell_size)),
        lead(static_cast<float>(kLeadPerCourant / 2 * time_step / cell_size)),
        friction{static_cast<float>(kGravity * time_step * 3.77143475),
                 static_cast<float>(kGravity * time_step * -4.19660937),
                 static_cast<float>(kGravity * time_step * 1.42561641)} {}

  float dry_depth;
  float onset;
  float courant;  // dt / dx
  float half_courant;
  float gravity;      // g dt / dx
  float lead;         // for each m/s of twice the current
  float friction[3];  // g dt times a parabola that is within 0.062% of x^(-4/3) near 1
};

// Two of the scheme's functions for single values.
float drag_of(const Coefficients& step, float depth, float roughness);
float with_grain(float flow, float both_depths);

}  // namespace flood::scheme
