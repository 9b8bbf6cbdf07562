// GCC then interleaves a face's long chains of operations, which saves 4 to 8% of a run
// (journal/flood-staggered.md). As options of the build, clang-tidy would refuse these.
#ifndef __clang__
#pragma GCC optimize("schedule-insns", "sched-pressure", "fp-contract=off")
#endif

#include "core/kernel.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/kernel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/columns-inl.hpp"
#include "core/scheme-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

HWY_INLINE Lanes lanes_at(const float* cells) { return load(cells); }

HWY_INLINE float greatest(Lanes lanes) { return hn::GetLane(hn::MaxOfLanes(Wide(), lanes.values)); }

// One value for each column of a box with its far sides, from the first aligned vector on.
using RowValues = std::array<float, kMostColumns + 2 * kLineCells>;

// Each vector hands its last east face to the next, and each row its south faces.
float MoveWater(const Coefficients step, const WaterView& old, const Plane<float>& depth,
                const Window box) {
  const Columns columns(old.depth, box);
  alignas(HWY_MAX_BYTES) RowValues moved_north;
  const float* const north = old.south.at(box.top - 1, columns.first);
  for (Index at = 0; at <= box.right - columns.first; at += kLanes) {
    hn::Store(moved_by(step, lanes_at(north + at)).values, Wide(), &moved_north[at]);
  }
  Lanes overdraft = 0.0F;
  for (Index row = box.top; row <= box.bottom; ++row) {
    const float* const depths = old.depth.at(row, columns.first);
    const float* const east = old.east.at(row, columns.first);
    const float* const south = old.south.at(row, columns.first);
    float* const new_depths = depth.at(row, columns.first);
    Vector carried = moved_by(step, lanes_at(east - 1)).values;
    Lanes least = 0.0F;
    columns.for_each_and_next([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      const Lanes eastward = moved_by(step, lanes_at(east + at));
      const Lanes southward = moved_by(step, lanes_at(south + at));
      const Vector rotated = rotate_up(eastward.values);
      const Lanes west = hn::IfThenElse(hn::FirstN(Wide(), 1), carried, rotated);
      const Lanes left =
          depth_after(lanes_at(depths + at), west, eastward, lanes_at(&moved_north[at]), southward);
      carried = rotated;
      least = min(lanes.keep(left.values), least);
      hn::Store(southward.values, Wide(), &moved_north[at]);
      hn::StoreU(max(left, 0.0F).values, Wide(), new_depths + at);
    });
    if (row < box.bottom) overdraft = max(-least, overdraft);
  }
  return greatest(overdraft);
}

// Fetches what a skewed tile takes in at its next steps: the row above it, and the line to the west
// of each row. The processor stalls at a few dozen fetches in a row, so each row asks for its
// share.
class Outskirts {
 public:
  HWY_INLINE Outskirts(const GroundView& ground, const WaterView& old, const Water& next,
                       const Window& box)
      : planes_{old.depth,          old.east,
                old.south,          old.east_velocity,
                old.south_velocity, next.depth,
                next.east,          next.south,
                next.east_velocity, next.south_velocity,
                ground.bed,         ground.is_uniform() ? ground.bed : ground.roughness},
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

  std::array<Plane<const float>, 2 * Water::kPlaneCount + 2> planes_;
  Window box_;
  Index column_;
  Index cells_each_row_;
};

// What a row's cells are to their faces, but for their beds and depths. One pointer reaches all of
// it, which spares registers.
class alignas(HWY_MAX_BYTES) CellRow {
 public:
  HWY_INLINE void set(Index at, const Cell<Lanes>& cell) {
    put(cell.sides[0].led_depth, led_depth_, at);
    put(cell.sides[0].drag, drag_, at);
    put(cell.sides[0].calm, calm_, at);
    put(cell.sides[0].squared_approach, squared_approach_, at);
    set_axis<0>(at, cell.sides[0]);
    set_axis<1>(at, cell.sides[1]);
  }

  HWY_INLINE Side<Lanes> side(int axis, Index at, const float* bed, const float* depth) const {
    return {load(bed),
            load(depth),
            load(&led_depth_[at]),
            load(&drag_[at]),
            load(&calm_[at]),
            load(&squared_approach_[at]),
            load(&squared_entry_[axis][at]),
            load(&impulse_[axis][at]),
            load(&half_resistance_[axis][at])};
  }

 private:
  static HWY_INLINE void put(Lanes lanes, RowValues& values, Index at) {
    hn::Store(lanes.values, Wide(), &values[at]);
  }

  template <int kAxis>
  HWY_INLINE void set_axis(Index at, const Side<Lanes>& side) {
    put(side.squared_entry, squared_entry_[kAxis], at);
    put(side.impulse, impulse_[kAxis], at);
    put(side.half_resistance, half_resistance_[kAxis], at);
  }

  RowValues led_depth_;
  RowValues drag_;
  RowValues calm_;
  RowValues squared_approach_;
  std::array<RowValues, 2> squared_entry_;
  std::array<RowValues, 2> impulse_;
  std::array<RowValues, 2> half_resistance_;
};

// Steps a box's faces a row at a time, with the cells one row ahead.
class Sweep {
 public:
  HWY_INLINE Sweep(const Coefficients& step, const GroundView& ground, const WaterView& old,
                   const Forced& forced, const Water& next, const Window& box,
                   std::array<CellRow, 2>& rows)
      : step_(step),
        ground_(ground),
        old_(old),
        forced_(forced),
        next_(next),
        columns_(old.depth, box),
        rows_(rows) {}

  // Returns the signals in the box's columns. It leaves out cells that have no wet neighbour.
  HWY_NOINLINE Lanes prepare(Index row) {
    const Coefficients& step = step_;
    const Columns columns = columns_;
    const OldFaces<Lanes, lanes_at> faces(old_, row, columns.first);
    const float* const old_depths = old_.depth.at(row, columns.first);
    const float* const depths = forced_.depth.at(row, columns.first);
    const float* const arrived =
        forced_.arrived.data ? forced_.arrived.at(row, columns.first) : nullptr;
    const float* const roughness =
        ground_.is_uniform() ? nullptr : ground_.roughness.at(row, columns.first);
    const Index down = forced_.depth.stride;
    const Lanes uniform_roughness = ground_.uniform_roughness;
    CellRow& cells = cells_in(row);
    Lanes fastest = 0.0F;
    columns.for_each_and_next([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      const Lanes depth = load(depths + at);
      if (!is_wet(depth) && !is_wet(max(max(load(depths + at - 1), load(depths + at + 1)),
                                        max(load(depths + at - down), load(depths + at + down)))))
        return;
      const Cell<Lanes> cell = prepare_cell<Lanes>(
          step, 0.0F, roughness ? lanes_at(roughness + at) : uniform_roughness,
          load(old_depths + at), depth, arrived ? dilution(lanes_at(arrived + at), depth) : 0.0F,
          faces.pair(0, at), faces.pair(1, at));
      cells.set(at, cell);
      fastest = max(lanes.keep(cell.signal.values), fastest);
    });
    return fastest;
  }

  // Sets a row of the new water, once it and the next are prepared.
  HWY_NOINLINE void step_faces(Index row) {
    const Coefficients& step = step_;
    const Columns columns = columns_;
    const OldFaces<Lanes, lanes_at> faces(old_, row, columns.first);
    const float* const beds = ground_.bed.at(row, columns.first);
    const float* const beds_below = ground_.bed.at(row + 1, columns.first);
    const float* const depths = forced_.depth.at(row, columns.first);
    const float* const depths_below = forced_.depth.at(row + 1, columns.first);
    float* const new_depths = next_.depth.at(row, columns.first);
    float* const east_flows = next_.east.at(row, columns.first);
    float* const south_flows = next_.south.at(row, columns.first);
    float* const east_velocities = next_.east_velocity.at(row, columns.first);
    float* const south_velocities = next_.south_velocity.at(row, columns.first);
    const CellRow& cells = cells_in(row);
    const CellRow& below = cells_in(row + 1);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      const Lanes depth = load(depths + at);
      Face<Lanes> east{0.0F, 0.0F};
      Face<Lanes> south = east;
      if (is_wet(max(depth, max(load(depths + at + 1), load(depths_below + at))))) {
        east =
            step_face(step, cells.side(0, at, beds + at, depths + at),
                      cells.side(0, at + 1, beds + at + 1, depths + at + 1), faces.around(0, at));
        south =
            step_face(step, cells.side(1, at, beds + at, depths + at),
                      below.side(1, at, beds_below + at, depths_below + at), faces.around(1, at));
      }
      lanes.store(depth.values, new_depths + at);
      lanes.store(east.flow.values, east_flows + at);
      lanes.store(south.flow.values, south_flows + at);
      lanes.store(east.velocity.values, east_velocities + at);
      lanes.store(south.velocity.values, south_velocities + at);
    });
  }

 private:
  HWY_INLINE bool is_wet(Lanes depth) const { return any(depth >= step_.dry_depth); }
  HWY_INLINE CellRow& cells_in(Index row) { return rows_[row & 1]; }

  const Coefficients& step_;
  const GroundView& ground_;
  const WaterView& old_;
  const Forced& forced_;
  const Water& next_;
  Columns columns_;
  std::array<CellRow, 2>& rows_;
};

float StepFaces(const Coefficients& step, const GroundView& ground, const WaterView& old,
                const Forced& forced, const Water& next, const Window& box, Cells cells) {
  // Lanes that count for nothing read what is left in it. On the stack that could be denormal.
  thread_local std::array<CellRow, 2> rows;
  Sweep sweep(step, ground, old, forced, next, box, rows);
  Outskirts outskirts(ground, old, next, box);
  Lanes fastest = 0.0F;
  Lanes in_row = sweep.prepare(box.top);
  for (Index row = box.top; row < box.bottom; ++row) {
    if (cells == Cells::kInSkewedTile) outskirts.fetch_with(row);
    fastest = max(in_row, fastest);
    in_row = sweep.prepare(row + 1);
    sweep.step_faces(row);
  }
  return greatest(fastest);
}

bool IsStill(const WaterView& water, const Window& box, float dry_depth) {
  const Columns columns(water.depth, box);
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

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(MoveWater);
HWY_EXPORT(StepFaces);
HWY_EXPORT(IsStill);

float move_water(const scheme::Coefficients& step, const WaterView& old, const Plane<float>& depth,
                 const Window& box) {
  return HWY_DYNAMIC_DISPATCH(MoveWater)(step, old, depth, box);
}

float step_faces(const scheme::Coefficients& step, const GroundView& ground, const WaterView& old,
                 const Forced& forced, const Water& next, const Window& box, Cells cells) {
  return HWY_DYNAMIC_DISPATCH(StepFaces)(step, ground, old, forced, next, box, cells);
}

bool is_still(const WaterView& water, const Window& box, float dry_depth) {
  return box.empty() || HWY_DYNAMIC_DISPATCH(IsStill)(water, box, dry_depth);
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
