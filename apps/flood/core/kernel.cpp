#include "core/kernel.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <hwy/cache_control.h>

#include <algorithm>
#include <array>

#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/kernel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/columns-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

constexpr Index kPanelColumns = 2048;  // a wider box is stepped in parts

// A row's old values from one column on, and the faces of its cells.
template <bool kUniform>
class Row {
 public:
  HWY_INLINE Row(const GroundView& ground, const WaterView& old, Index row, Index column)
      : bed_(ground.bed.at(row, column)),
        chutes_(ground.chutes.at(row, column)),
        crests_(ground.crests.at(row, column)),
        roughness_(kUniform ? nullptr : ground.roughness.at(row, column)),
        uniform_roughness_(ground.uniform_roughness),
        ground_stride_(ground.bed.stride),
        depth_(old.depth.at(row, column)),
        east_(old.east.at(row, column)),
        south_(old.south.at(row, column)),
        stride_(old.depth.stride) {}

  HWY_INLINE Row below() const {
    Row row = *this;
    row.bed_ += ground_stride_;
    row.chutes_ += ground_stride_;
    row.crests_ += ground_stride_;
    if constexpr (!kUniform) row.roughness_ += ground_stride_;
    row.depth_ += stride_;
    row.east_ += stride_;
    row.south_ += stride_;
    return row;
  }

  HWY_INLINE Vector depth(Index at) const { return load(depth_ + at); }

  // What the next row will be the first to read. The processor does not foresee it in time.
  HWY_INLINE void fetch_ahead(Index at) const {
    hwy::Prefetch(bed_ + 2 * ground_stride_ + at);
    hwy::Prefetch(chutes_ + ground_stride_ + at);
    hwy::Prefetch(crests_ + ground_stride_ + at);
    hwy::Prefetch(depth_ + 2 * stride_ + at);
    hwy::Prefetch(east_ + 2 * stride_ + at);
    hwy::Prefetch(south_ + stride_ + at);
  }

  HWY_INLINE bool has_only_dry_faces(const scheme::Coefficients& step, Index at) const {
    const Vector deepest =
        hn::Max(hn::Max(depth(at), depth(at + 1)), hn::Max(depth(at), depth(at + stride_)));
    return hn::AllFalse(Wide(), deepest >= all(step.dry_depth));
  }

  HWY_INLINE Forces east_forces(const scheme::Coefficients& step, Index at) const {
    const float* north = south_ - stride_;
    const Vector crossing =
        (load(north + at) + load(south_ + at)) + (load(north + at + 1) + load(south_ + at + 1));
    return forces_on(step, load(east_ + at), east_half(load(chutes_ + at)),
                     east_half(load(crests_ + at)), load(bed_ + at), load(bed_ + at + 1), depth(at),
                     depth(at + 1), crossing, friction(step, at, 1));
  }

  HWY_INLINE Forces south_forces(const scheme::Coefficients& step, Index at) const {
    const float* below = east_ + stride_;
    const Vector crossing =
        (load(east_ + at - 1) + load(east_ + at)) + (load(below + at - 1) + load(below + at));
    return forces_on(step, load(south_ + at), south_half(load(chutes_ + at)),
                     south_half(load(crests_ + at)), load(bed_ + at),
                     load(bed_ + ground_stride_ + at), depth(at), depth(at + stride_), crossing,
                     friction(step, at, ground_stride_));
  }

  HWY_INLINE Faces east(const scheme::Coefficients& step, const Forces& forces, Index at) const {
    return apply(step, forces, load(east_ + at), depth(at), depth(at + 1));
  }

  HWY_INLINE Faces south(const scheme::Coefficients& step, const Forces& forces, Index at) const {
    return apply(step, forces, load(south_ + at), depth(at), depth(at + stride_));
  }

 private:
  HWY_INLINE Vector friction(const scheme::Coefficients& step, Index at, Index to_next) const {
    if constexpr (kUniform) return all(2 * uniform_roughness_ * step.friction);
    return (load(roughness_ + at) + load(roughness_ + at + to_next)) * all(step.friction);
  }

  const float* bed_;
  const float* chutes_;
  const float* crests_;
  const float* roughness_;
  float uniform_roughness_;
  Index ground_stride_;
  const float* depth_;
  const float* east_;
  const float* south_;
  Index stride_;
};

// Fetches what a skewed tile takes in at its next steps: the row above it, and the line to the west
// of each row. The processor stalls at a few dozen fetches in a row, so each row asks for its
// share.
class Outskirts {
 public:
  HWY_INLINE Outskirts(const GroundView& ground, const WaterView& old, const Water& next,
                       const Window& box)
      : planes_{old.depth,     old.east,
                old.south,     next.depth,
                next.east,     next.south,
                ground.bed,    ground.chutes,
                ground.crests, ground.is_uniform() ? ground.bed : ground.roughness},
        box_(box),
        column_(box.left - kLineCells),
        cells_each_row_((box.columns() / kLineCells / box.rows() + 1) * kLineCells) {}

  HWY_INLINE void fetch_with(Index row) {
    for (const Index end = std::min(column_ + cells_each_row_, box_.right); column_ < end;
         column_ += kLineCells) {
      fetch(box_.top - 2, column_);
    }
    if ((row + box_.left) % (kLineCells / 2) == 0) fetch(row, box_.left - 2 - kLineCells);
  }

 private:
  HWY_INLINE void fetch(Index row, Index column) const {
    constexpr int kSecondLevel = 2;
    for (const Plane<const float>& plane : planes_) {
      __builtin_prefetch(plane.at(row, column), 0, kSecondLevel);
    }
  }

  std::array<Plane<const float>, 2 * Water::kPlaneCount + 4> planes_;
  Window box_;
  Index column_;
  Index cells_each_row_;
};

// One pass, in which each vector hands its last east face to the next, and each row its south
// faces. The time goes with the number of instructions, so the common cases have loops of their
// own.
template <bool kUniform, bool kSkipsDry, Cells kCells>
HWY_NOINLINE Survey move_over(const scheme::Coefficients step, const GroundView& ground,
                              const WaterView& old, const Water& next, const Window box) {
  const Columns columns(old.depth, box, 1);
  const Faces closed{all(0), all(0), all(0)};
  alignas(HWY_MAX_BYTES) std::array<float, kPanelColumns + 2 * kLanes> moved_north;
  const Row<kUniform> above(ground, old, box.top - 1, columns.first);
  for (Index at = 0; at <= columns.last; at += kLanes) {
    hn::Store(above.south(step, above.south_forces(step, at), at).moved, Wide(), &moved_north[at]);
  }

  Outskirts outskirts(ground, old, next, box);
  Vector deepest = all(0);
  Vector fastest = all(0);
  Row<kUniform> cells = above;
  const Index stride = next.depth.stride;
  float* new_depth = next.depth.at(box.top - 1, columns.first);
  float* new_east = next.east.at(box.top - 1, columns.first);
  float* new_south = next.south.at(box.top - 1, columns.first);
  for (Index row = box.top; row < box.bottom; ++row) {
    cells = cells.below();
    new_depth += stride;
    new_east += stride;
    new_south += stride;
    if constexpr (kCells == Cells::kInSkewedTile) outskirts.fetch_with(row);
    Vector carried = closed.moved;
    const auto forces_at = [&](Index at) HWY_ATTR __attribute__((always_inline)) {
      return std::pair(cells.east_forces(step, at), cells.south_forces(step, at));
    };
    auto forces = forces_at(0);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR __attribute__((always_inline)) {
      if constexpr (kCells == Cells::kInMemory) cells.fetch_ahead(at);
      // The next vector's roots and quotients are under way while this one is finished.
      auto own = forces;
      if (!kSkipsDry && (lanes.kIsInner || at < columns.last)) forces = forces_at(at + kLanes);
      Faces east = closed;
      Faces south = closed;
      if (!kSkipsDry || !cells.has_only_dry_faces(step, at)) {
        if constexpr (kSkipsDry) own = forces_at(at);
        east = cells.east(step, own.first, at);
        south = cells.south(step, own.second, at);
      }
      const Vector rotated = rotate_up(east.moved);
      const Vector moved_west = hn::IfThenElse(hn::FirstN(Wide(), 1), carried, rotated);
      const Vector gain = (moved_west - east.moved) + (load(&moved_north[at]) - south.moved);
      const Vector depth = cells.depth(at);
      carried = rotated;
      deepest = hn::Max(deepest, lanes.keep(depth));
      fastest = hn::Max(fastest, lanes.keep(hn::Max(east.speed, south.speed)));
      hn::Store(south.moved, Wide(), &moved_north[at]);
      lanes.store(hn::Max(depth + gain, all(0)), new_depth + at);
      lanes.store(east.flow, new_east + at);
      lanes.store(south.flow, new_south + at);
    });
  }
  return {hn::GetLane(hn::MaxOfLanes(Wide(), deepest)),
          hn::GetLane(hn::MaxOfLanes(Wide(), fastest))};
}

// Looking for dry vectors costs 3% where there are none, and halves the time where all are.
bool looks_wet(const Plane<const float>& depth, const Window& box, float dry_depth) {
  for (const Index row : {box.top, (box.top + box.bottom) / 2, box.bottom - 1}) {
    for (const Index column : {box.left, (box.left + box.right) / 2, box.right - 1}) {
      if (*depth.at(row, column) < dry_depth) return false;
    }
  }
  return true;
}

template <Cells kCells>
auto loop_for(bool uniform, bool wet) {
  if (uniform) return wet ? move_over<true, false, kCells> : move_over<true, true, kCells>;
  return wet ? move_over<false, false, kCells> : move_over<false, true, kCells>;
}

Survey MoveWater(const scheme::Coefficients& step, const GroundView& ground, const WaterView& old,
                 const Water& next, const Window& box, Cells cells) {
  Survey found;
  for (Index left = box.left; left < box.right; left += kPanelColumns) {
    const Window panel{box.top, left, box.bottom, std::min(left + kPanelColumns, box.right)};
    const bool wet = looks_wet(old.depth, panel, step.dry_depth);
    constexpr std::array kLoops{loop_for<Cells::kInCache>, loop_for<Cells::kInSkewedTile>,
                                loop_for<Cells::kInMemory>};
    const auto move = kLoops.at(static_cast<std::size_t>(cells))(ground.is_uniform(), wet);
    found = found | move(step, ground, old, next, panel);
  }
  return found;
}

bool IsStill(const WaterView& water, const Window& box, float dry_depth) {
  const Columns columns(water.depth, box, 0);
  for (Index row = box.top; row < box.bottom; ++row) {
    Vector deepest = all(0);
    Vector fastest = all(0);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR {
      const auto value = [&](const Plane<const float>& plane) HWY_ATTR {
        return hn::Abs(lanes.keep(load(plane.at(row, columns.first + at))));
      };
      deepest = hn::Max(deepest, value(water.depth));
      fastest = hn::Max(fastest, hn::Max(value(water.east), value(water.south)));
    });
    if (!hn::AllFalse(Wide(), hn::Or(deepest >= all(dry_depth), fastest > all(0)))) return false;
  }
  return true;
}

// It writes only what changes, so that quiet cells cost no memory traffic.
void RecordPeaks(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                 float dry_depth, float time) {
  const Columns columns(depth, box, 0);
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = depth.at(row, columns.first);
    float* const greatest = peaks.greatest_depth.at(row, columns.first);
    float* const arrival = peaks.arrival_time.at(row, columns.first);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR {
      const Vector now = lanes.keep(load(depths + at));
      const Vector peak = load(greatest + at);
      if (hn::AllFalse(Wide(), now > peak)) return;
      lanes.store(hn::Max(now, peak), greatest + at);
      const auto arrived = hn::And(peak < all(dry_depth), now >= all(dry_depth));
      if (hn::AllFalse(Wide(), arrived)) return;
      lanes.store(hn::IfThenElse(arrived, all(time), load(arrival + at)), arrival + at);
    });
  }
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(MoveWater);
HWY_EXPORT(IsStill);
HWY_EXPORT(RecordPeaks);

Survey move_water(const scheme::Coefficients& step, const GroundView& ground, const WaterView& old,
                  const Water& next, const Window& box, Cells cells) {
  return box.empty() ? Survey()
                     : HWY_DYNAMIC_DISPATCH(MoveWater)(step, ground, old, next, box, cells);
}

bool is_still(const WaterView& water, const Window& box, float dry_depth) {
  return box.empty() || HWY_DYNAMIC_DISPATCH(IsStill)(water, box, dry_depth);
}

void record_peaks(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                  float dry_depth, float time) {
  if (!box.empty()) HWY_DYNAMIC_DISPATCH(RecordPeaks)(depth, peaks, box, dry_depth, time);
}

namespace {

// Read once, because choosing a target hides the wider ones from Highway's own list.
const std::vector<std::int64_t>& targets() {
  static const std::vector<std::int64_t> all = hwy::SupportedAndGeneratedTargets();
  return all;
}

}  // namespace

std::vector<std::string> instruction_sets() {
  std::vector<std::string> names;
  for (const std::int64_t target : targets()) names.emplace_back(hwy::TargetName(target));
  return names;
}

void use_instruction_set(std::string_view name) {
  for (const std::int64_t target : targets()) {
    // Wider targets have lower bits.
    if (hwy::TargetName(target) == name) return hwy::DisableTargets(target - 1);
  }
  throw InputError(fmt::format("this processor has no instruction set '{}': choose one of {}", name,
                               fmt::join(instruction_sets(), ", ")));
}

}  // namespace flood::kernel
#endif
