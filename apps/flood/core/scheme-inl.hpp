// The scheme, after Stelling and Duinmeijer (2003): its one definition, in which `V` is a float or
// Lanes. Highway includes this once for each instruction set.
//
// A step moves the water by the stored flows, lets the forcing change the depths, and then finds
// each face's next velocity and flow. Altogether it reads no further than one cell. Each operation
// is exactly rounded, so all processors give the same bits, and so does a mirrored or turned grid.
#if defined(FLOOD_SCHEME_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef FLOOD_SCHEME_INL
#undef FLOOD_SCHEME_INL
#else
#define FLOOD_SCHEME_INL
#endif

#include "core/grains.hpp"
#include "core/lanes-inl.hpp"
#include "core/scheme.hpp"
#include "core/water.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

using scheme::Coefficients;

// Water moves in whole grains, no finer than the spacing of floats at either cell's depth. So a sum
// is rounded only as a depth rises past a power of two. A flow's last byte holds the exponent that
// sets its grain, because one of those depths is beyond the reach of some cells that need it.
inline constexpr std::uint32_t kLastByte = 0xff;
inline constexpr int kMantissaBits = 23;

template <class V>
HWY_INLINE V with_grain(V flow, V both_depths) {
  return from_bits((bits(flow) & ~kLastByte) | (bits(both_depths) >> kMantissaBits));
}

// In m. The rounder has the flow's sign, so that both directions round alike.
template <class V>
HWY_INLINE V moved_by(const Coefficients& step, V flow) {
  const V rounder = from_bits((bits(flow) & ~scheme::kExponentBits) |
                              (bits(flow) << kMantissaBits & scheme::kExponentBits));
  return fma(flow, step.courant, rounder) - rounder;
}

// From what each face has moved. It is below zero only if the step is too long.
template <class V>
HWY_INLINE V depth_after(V depth, V west, V east, V north, V south) {
  return depth + ((west - east) + (north - south));
}

// g dt n^2 / h^(4/3), from a guess at h^(-1/3) that is made of the float's upper half.
template <class V>
HWY_INLINE V drag_of(const Coefficients& step, V depth, V roughness) {
  constexpr std::uint32_t kCubeRootBits = 0x54a30000;
  constexpr std::uint32_t kThird = (1 << 16) / 3;
  const V h = max(depth, step.dry_depth);
  const V guess = from_bits(kCubeRootBits - ((bits(h) >> 16) * kThird & 0xffff0000U));
  const V square = guess * guess;
  const V one = (h * guess) * square;
  const V correction = fma(fma(step.friction[2], one, step.friction[1]), one, step.friction[0]);
  return ((square * square) * roughness) * correction;
}

// East and south are positive. A closed face holds zeros.
template <class V>
struct Face {
  V velocity;  // m/s
  V flow;      // m2/s, as with_grain
};

// Two opposite faces of a cell, before the step.
template <class V>
struct Pair {
  Face<V> first;  // west or north
  Face<V> second;
};

// What a cell is to its two faces along one axis, once its water has moved.
template <class V>
struct Side {
  V bed;
  V depth;
  V led_depth;
  V drag;
  V squared_approach;  // of the water that enters
  V squared_entry;     // this axis's part of that
  V impulse;           // of water that slows down, on the face downstream
  V half_resistance;   // (1 + the drag that is due to the current across) / 2
};

template <class V>
struct Cell {
  Side<V> sides[2];  // for the east and west faces, and for the other two
  V signal;          // m/s. A step may be as long as the cell's size over this
};

// An inflow's water arrives at rest, and so slows its cell. This adds to both half resistances.
template <class V>
HWY_INLINE V dilution(V arrived, V depth) {
  return pick(both(arrived > 0.0F, depth > 0.0F), 0.5F * arrived / depth, 0.0F);
}

template <class V>
HWY_INLINE V squared_entry_through(const Pair<V>& faces) {
  const V entry = max(max(faces.first.velocity, -faces.second.velocity), 0.0F);
  return entry * entry;
}

template <class V>
HWY_INLINE V impulse_between(const Pair<V>& faces) {
  return (faces.first.flow + faces.second.flow) *
         max(faces.first.velocity - faces.second.velocity, 0.0F);
}

// `x` has the west and east faces, and `y` the others. `diluted` is as dilution.
template <class V>
HWY_INLINE Cell<V> prepare_cell(const Coefficients& step, V bed, V roughness, V old_depth, V depth,
                                V diluted, const Pair<V>& x, const Pair<V>& y) {
  const V drag = drag_of(step, depth, roughness);
  const V entry_x = squared_entry_through(x);
  const V entry_y = squared_entry_through(y);
  const V twice_x = abs(x.first.velocity + x.second.velocity);
  const V twice_y = abs(y.first.velocity + y.second.velocity);
  const V twice_speed = sqrt(twice_x * twice_x + twice_y * twice_y);
  const V twice_current = twice_x + twice_y;
  const V lead = fma(twice_current, step.lead, scheme::kLeastLead);
  const V led_depth = fma(lead, depth - old_depth, depth);
  const V approach = entry_x + entry_y;
  const V wave = scheme::kWaveWeight * sqrt(depth);
  return {{{bed, depth, led_depth, drag, approach, entry_x, impulse_between(x),
            fma(0.25F * drag, twice_speed - twice_x, 0.5F) + diluted},
           {bed, depth, led_depth, drag, approach, entry_y, impulse_between(y),
            fma(0.25F * drag, twice_speed - twice_y, 0.5F) + diluted}},
          max(fma(twice_current, scheme::kCurrentWeight / 2, wave),
              twice_current * (scheme::kFloodWave / 2))};
}

// The faces around one, before the step.
template <class V>
struct Surroundings {
  V own;  // velocities of the face itself, of those in line with it, and of those beside it
  V behind;
  V ahead;
  V first;  // to the west or north
  V second;
  Pair<V> here;  // the two cells' faces at right angles
  Pair<V> next;
};

// A face's velocity after the current has carried its own momentum for a step.
template <class V>
HWY_INLINE V advected(const Coefficients& step, const Side<V>& here, const Side<V>& next,
                      const Surroundings<V>& old) {
  const V own = old.own;
  const auto back = own < 0.0F;
  V brought = pick(back, next.squared_entry, here.squared_entry);
  V to_first = old.first - own;
  V to_second = own - old.second;
  if (any((old.behind * old.ahead) * (old.first * old.second) == 0.0F)) {
    // If the face upstream is closed, the water has come round a corner, and brings some of the
    // speed that it had before.
    const V before = min(own * own, pick(back, next.squared_approach, here.squared_approach));
    brought =
        pick(pick(back, old.ahead, old.behind) == 0.0F, (1 - scheme::kClinging) * before, brought);
    // A closed face has no velocity to give, so banks are slippery.
    const V first_turn = old.here.first.velocity - old.next.first.velocity;
    const V second_turn = old.here.second.velocity - old.next.second.velocity;
    to_first = pick(old.first == 0.0F, scheme::kClinging * first_turn, to_first);
    to_second = pick(old.second == 0.0F, scheme::kClinging * second_turn, to_second);
  }

  // Water that speeds up keeps its energy.
  const V gain = max(fma(own, own, -brought), 0.0F);
  const V kept = fma(gain, pick(back, 0.5F * step.courant, -0.5F * step.courant), own);

  // Water that slows down keeps its momentum, and so does water that enters from beside.
  const V from_first = max(old.here.first.flow + old.next.first.flow, 0.0F);
  const V from_second = min(old.here.second.flow + old.next.second.flow, 0.0F);
  const V sideways = from_first * to_first + from_second * to_second;
  const V lengthways = max(here.impulse, 0.0F) + min(next.impulse, 0.0F);
  return fma((lengthways + sideways) / (here.depth + next.depth), step.courant, kept);
}

// The face from `here` to `next`, which lies east or south.
template <class V>
HWY_INLINE Face<V> step_face(const Coefficients& step, const Side<V>& here, const Side<V>& next,
                             const Surroundings<V>& old) {
  if (!any(max(here.depth, next.depth) >= step.dry_depth)) return {0.0F, 0.0F};
  const V rise = next.bed - here.bed;
  const V pushed =
      fma(-step.gravity, rise + (next.led_depth - here.led_depth), advected(step, here, next, old));

  // The water that can pass is the giver's, above the higher bed.
  const auto back = pushed < 0.0F;
  V depth = pick(back, next.depth, here.depth) - max(pick(back, -rise, rise), 0.0F);
  const auto open = both(depth >= step.dry_depth, abs(pushed) >= scheme::kLeastSpeed);
  depth = min(depth, fma(2.0F, depth, -scheme::kOnset * step.dry_depth));

  // Friction is implicit in the face's own velocity, which makes a quadratic equation.
  const V half = pick(back, next.half_resistance, here.half_resistance);
  const V drag = pick(back, next.drag, here.drag);
  const V velocity = pushed / (half + sqrt(fma(half, half, drag * abs(pushed))));

  // No flow exceeds the critical one for its energy. That makes every weir, breach and brink.
  const auto fast = both(open, velocity * velocity > scheme::kCritical / 2 * depth);
  if (any(fast)) {
    const V across = (old.here.first.velocity + old.here.second.velocity) +
                     (old.next.first.velocity + old.next.second.velocity);
    const V squared_speed = fma(across * across, 1.0F / 16, velocity * velocity);
    const V approach = pick(back, next.squared_approach, here.squared_approach);
    const V head = fma(approach, scheme::kHeadPerSquaredSpeed, depth);
    depth = pick(fast, min(depth, head * sqrt(scheme::kCritical * head / squared_speed)), depth);
  }
  return {pick(open, velocity, 0.0F),
          pick(open, with_grain(velocity * depth, here.depth + next.depth), 0.0F)};
}

// The old water from some cell on. `Load` reads one value there, or a vector of them.
template <class V, V (*Load)(const float*)>
class OldFaces {
 public:
  HWY_INLINE OldFaces(const WaterView& old, Index row, Index column)
      : velocities_{old.east_velocity.at(row, column), old.south_velocity.at(row, column)},
        flows_{old.east.at(row, column), old.south.at(row, column)},
        steps_{1, old.depth.stride} {}

  // Axis 0 runs east, and axis 1 south.
  HWY_INLINE Pair<V> pair(int axis, Index at) const {
    return {face(axis, at - steps_[axis]), face(axis, at)};
  }

  HWY_INLINE Surroundings<V> around(int axis, Index at) const {
    const float* const own = velocities_[axis] + at;
    const Index along = steps_[axis];
    const Index across = steps_[1 - axis];
    return {Load(own),          Load(own - along),  Load(own + along),         Load(own - across),
            Load(own + across), pair(1 - axis, at), pair(1 - axis, at + along)};
  }

 private:
  HWY_INLINE Face<V> face(int axis, Index at) const {
    return {Load(velocities_[axis] + at), Load(flows_[axis] + at)};
  }

  const float* velocities_[2];
  const float* flows_[2];
  Index steps_[2];
};

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
