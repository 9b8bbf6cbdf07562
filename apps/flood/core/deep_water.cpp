#include "core/deep_water.hpp"

#include <utility>

#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/deep_water.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/scheme-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

// Each plane's rows follow each other with no gap, between margins of zeros. So one loop covers a
// window however narrow it is.
class Waves {
 public:
  HWY_INLINE Waves(const Coefficients& step, const ShortSteps::Planes& planes)
      : step_(step), planes_(planes), count_(std::ssize(planes.bed.window)) {}

  HWY_INLINE void correct(std::span<const CellFace> barred) const {
    weigh(0);
    weigh(1);
    for (const CellFace& face : barred)
      *planes_.weights[face.is_south].at(face.row, face.column) = 0;
    find_surge();
    // The drive grows as a Chebyshev polynomial does just beyond 1. Were it to grow as a square,
    // some short waves would stand still for ever.
    const auto count = static_cast<float>(step_.deep.short_steps);
    const float growth = 2 / (count * count);
    float drive = growth;
    float last_drive = 0;
    auto [now, before] = planes_.answers;
    for (int taken = 1; taken < step_.deep.short_steps; ++taken) {
      leap(drive, now.data, before.data);
      std::swap(now, before);
      last_drive = std::exchange(drive, 2 * (drive + growth * (1 + drive)) - last_drive);
    }
    for (const int axis : {0, 1}) add_flows(axis, now.data, 2 / (drive * step_.courant));
  }

 private:
  static HWY_INLINE Lanes get(const Plane<float>& plane, Index at) { return load(plane.data + at); }
  static HWY_INLINE void put(Lanes lanes, float* cells) { hn::StoreU(lanes.values, Wide(), cells); }

  // Axis 0 runs east, and axis 1 south.
  HWY_INLINE Index to_next(int axis) const { return axis == 0 ? 1 : planes_.bed.stride; }
  HWY_INLINE Plane<float> flows(int axis) const {
    return axis == 0 ? planes_.next.east : planes_.next.south;
  }
  HWY_INLINE Plane<float> velocities(int axis) const {
    return axis == 0 ? planes_.next.east_velocity : planes_.next.south_velocity;
  }

  // A correction all but undoes the step's change of a flow. So it must go by the very depth that
  // the step has given the face, or flow and velocity would drift apart.
  HWY_INLINE Lanes face_depth(int axis, Index at) const {
    const Index beyond = at + to_next(axis);
    const Side<Lanes> here{
        .bed = get(planes_.bed, at), .depth = get(planes_.old_depth, at), .calm = 1.0F};
    const Side<Lanes> next{
        .bed = get(planes_.bed, beyond), .depth = get(planes_.old_depth, beyond), .calm = 1.0F};
    const Lanes velocity = get(velocities(axis), at);
    return pick(velocity == 0.0F, centred(min(here.depth, next.depth), here, next),
                get(flows(axis), at) / velocity);
  }

  HWY_INLINE Mask has_deep_water(Index at) const {
    return both(get(planes_.old_depth, at) > step_.deep.common_depth,
                get(planes_.bed, at) < step_.deep.bed_below);
  }

  HWY_INLINE void weigh(int axis) const {
    const Plane<float> weights = planes_.weights[axis];
    const Lanes common = step_.deep.common_depth;
    const Lanes per_depth = scheme::kMostShortWeight / step_.spared_depth;
    for (Index at = 0; at < count_; at += kLanes) {
      const auto is_deep = either(has_deep_water(at), has_deep_water(at + to_next(axis)));
      if (!any(is_deep)) continue;
      const Lanes weight = max(face_depth(axis, at) - common, 0.0F) * per_depth;
      put(only(is_deep, min(weight, scheme::kMostShortWeight)), weights.data + at);
    }
    for_each_cell(cells_on(axis == 0 ? Edge::kEast : Edge::kSouth, weights.window),
                  [&](Index row, Index column) { *weights.at(row, column) = 0; });
  }

  HWY_INLINE void find_surge() const {
    const auto gain = [&](int axis, Index at) HWY_ATTR {
      return get(flows(axis), at) - get(planes_.old_flows[axis], at);
    };
    for (Index at = 0; at < count_; at += kLanes) {
      const Lanes from_west = get(planes_.has_west, at) * gain(0, at - 1);
      put(step_.courant * ((from_west - gain(0, at)) + (gain(1, at - to_next(1)) - gain(1, at))),
          planes_.surge.data + at);
    }
  }

  HWY_INLINE void leap(float drive, const float* now, float* before) const {
    const ShortSteps::Planes planes = planes_;
    const Index down = to_next(1);
    for (Index at = 0, end = count_; at < end; at += kLanes) {
      const Lanes here = load(now + at);
      const auto pull = [&](int axis, Index way) HWY_ATTR {
        return get(planes.weights[axis], at) * (load(now + at + way) - here) +
               get(planes.weights[axis], at - way) * (load(now + at - way) - here);
      };
      const auto swung = fms<Lanes>(2.0F, here + (pull(0, 1) + pull(1, down)), load(before + at));
      put(only(get(planes.is_held, at) == 0.0F, fma(drive, get(planes.surge, at), swung)),
          before + at);
    }
  }

  HWY_INLINE void add_flows(int axis, const float* answer, float flow_per_answer) const {
    for (Index at = 0; at < count_; at += kLanes) {
      const Lanes weight = get(planes_.weights[axis], at);
      const auto is_deep = weight > 0.0F;
      if (!any(is_deep)) continue;
      const Index beyond = at + to_next(axis);
      const Lanes more =
          flow_per_answer * weight * (Lanes(load(answer + at)) - load(answer + beyond));
      const Face<Lanes> was{get(velocities(axis), at), get(flows(axis), at)};
      const Lanes velocity =
          marked(within(was.velocity + more / face_depth(axis, at), Lanes(scheme::kMostSpeed)),
                 is_odd(bits(was.velocity)));
      const Lanes flow = with_grain(within(was.flow + more, Lanes(scheme::kMostFlow)),
                                    get(planes_.next.depth, at) + get(planes_.next.depth, beyond));
      const auto moves = abs(velocity) >= scheme::kLeastSpeed;
      put(pick(is_deep, only(moves, flow), was.flow), flows(axis).data + at);
      put(pick(is_deep, only(moves, velocity), was.velocity), velocities(axis).data + at);
    }
  }

  const Coefficients& step_;
  const ShortSteps::Planes& planes_;
  Index count_;
};

void Correct(const Coefficients& step, const ShortSteps::Planes& planes,
             std::span<const CellFace> barred) {
  Waves(step, planes).correct(barred);
}

Window DeepPart(const Coefficients& step, const Plane<const float>& depth, const Window& cells) {
  const float common = step.deep.common_depth;
  Window part;
  for (Index row = cells.top; row < cells.bottom; ++row) {
    const float* const line = depth.at(row, cells.left);
    const auto has_deep = [&](Index at) HWY_ATTR { return any(load(line + at) > all(common)); };
    Index west = 0;
    Index east = cells.columns();
    while (west < east && !has_deep(west)) west += kLanes;
    while (west + kLanes < east && !has_deep(east - kLanes)) east -= kLanes;
    while (west < east && line[west] <= common) ++west;
    while (west < east && line[east - 1] <= common) --east;
    if (west < east) part = part | Window{row, cells.left + west, row + 1, cells.left + east};
  }
  return part;
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(Correct);
HWY_EXPORT(DeepPart);

namespace {

constexpr Index kPlanes = sizeof(ShortSteps::Planes) / sizeof(Plane<float>);

Index whole_lines(Index count) { return (count / kLineCells + 1) * kLineCells; }
Index margin_of(const Window& cells) { return whole_lines(cells.columns()); }
Index room_for(const Window& cells) { return whole_lines(std::ssize(cells)) + margin_of(cells); }

}  // namespace

Window deep_part(const scheme::Coefficients& step, const Plane<const float>& depth,
                 const Window& cells) {
  return HWY_DYNAMIC_DISPATCH(DeepPart)(step, depth, cells);
}

ShortSteps::ShortSteps(const Window& cells) : cells_(cells) {
  thread_local std::vector<float> memory;
  memory.resize(std::max<Index>(std::ssize(memory),
                                kLineCells + margin_of(cells) + kPlanes * room_for(cells)));
  free_ = std::fill_n(&memory[kLineCells - lane_of(memory.data())], margin_of(cells), 0.0F);
  water_ = Water::from([&](std::size_t) { return new_plane(); });
}

Plane<float> ShortSteps::zeros() {
  const Plane<float> plane = new_plane();
  std::fill_n(plane.data, cells_.size(), 0.0F);
  return plane;
}

Plane<float> ShortSteps::new_plane() {
  std::fill(free_ + cells_.size(), free_ + room_for(cells_), 0.0F);
  return {std::exchange(free_, free_ + room_for(cells_)), cells_};
}

void ShortSteps::take(const scheme::Coefficients& step, const Forcing& forcing,
                      const GroundView& ground, const WaterView& old,
                      std::span<const CellFace> barred) {
  const auto copy_of = [&](const Plane<const float>& from) {
    const Plane<float> plane = new_plane();
    for (Index row = cells_.top; row < cells_.bottom; ++row)
      std::copy_n(from.at(row, cells_.left), cells_.columns(), plane.at(row, cells_.left));
    return plane;
  };
  const Planes planes{water_,
                      copy_of(ground.bed),
                      copy_of(old.depth),
                      {copy_of(old.east), copy_of(old.south)},
                      zeros(),
                      new_plane(),
                      {zeros(), zeros()},
                      new_plane(),
                      {zeros(), zeros()}};
  forcing.for_each_held(ground, cells_,
                        [&](Index row, Index column) { *planes.is_held.at(row, column) = 1; });
  for (Index row = cells_.top; row < cells_.bottom; ++row) {
    *planes.has_west.at(row, cells_.left) = 0;
    std::fill_n(planes.has_west.at(row, cells_.left + 1), cells_.columns() - 1, 1.0F);
  }
  HWY_DYNAMIC_DISPATCH(Correct)(step, planes, barred);
}

}  // namespace flood::kernel
#endif
