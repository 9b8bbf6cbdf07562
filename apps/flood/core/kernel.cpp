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

// Some of a row's vectors, as columns from the first. It is filled without a branch.
class VectorList {
 public:
  template <class Test>
  HWY_INLINE void fill(Index end, Test is_wanted) {
    std::int32_t* next = places_.data();
    for (Index at = 0; at < end; at += kLanes) {
      *next = static_cast<std::int32_t>(at);
      next += is_wanted(at);
    }
    end_ = next;
  }

  const std::int32_t* begin() const { return places_.data(); }
  const std::int32_t* end() const { return end_; }
  bool empty() const { return begin() == end(); }

 private:
  std::array<std::int32_t, std::tuple_size_v<RowValues> / kLanes> places_;
  const std::int32_t* end_ = places_.data();
};

// What one loop over a row hands to the next.
struct Scratch {
  std::array<CellRow, 2> rows;
  alignas(HWY_MAX_BYTES) RowValues pushed;
  RowValues inside;  // 1 in the box's columns, and 0 beyond them
};

// Steps a box's faces a row at a time, with the cells one row ahead.
class Sweep {
 public:
  HWY_INLINE Sweep(const Coefficients& step, const GroundView& ground, const WaterView& old,
                   const Forced& forced, const Water& next, const Window& box, Scratch& scratch)
      : step_(step),
        ground_(ground),
        old_(old),
        forced_(forced),
        next_(next),
        columns_(old.depth, box),
        scratch_(scratch) {
    columns_.for_each_and_next([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      hn::Store(lanes.keep(all(1)), Wide(), &scratch.inside[at]);
    });
  }

  // Returns the signals in the box's columns. It leaves out cells that have no wet neighbour.
  HWY_NOINLINE Lanes prepare(Index row) {
    const Coefficients step = step_;
    const Index first = columns_.first;
    const float* const depths = forced_.depth.at(row, first);
    const Index down = forced_.depth.stride;
    VectorList near_water;
    near_water.fill(columns_.count + 1, [&](Index at) HWY_ATTR FLOOD_INLINE {
      const float* const cells = depths + at;
      return any(max(max(max(load(cells - 1), load(cells + 1)), load(cells)),
                     max(load(cells - down), load(cells + down))) >= step.dry_depth);
    });
    const OldFaces<Lanes, lanes_at> faces(old_, row, first);
    const float* const old_depths = old_.depth.at(row, first);
    const float* const arrived = forced_.arrived.data ? forced_.arrived.at(row, first) : nullptr;
    const float* const roughness =
        ground_.is_uniform() ? nullptr : ground_.roughness.at(row, first);
    const Lanes uniform_roughness = ground_.uniform_roughness;
    CellRow& cells = cells_in(row);
    const float* const inside = scratch_.inside.data();
    Lanes fastest = 0.0F;
    for (const Index at : near_water) {
      const Lanes depth = load(depths + at);
      const Cell<Lanes> cell =
          prepare_cell<Lanes>(step, 0.0F, roughness ? lanes_at(roughness + at) : uniform_roughness,
                              load(old_depths + at), depth, arrived ? lanes_at(arrived + at) : 0.0F,
                              faces.pair(0, at), faces.pair(1, at));
      cells.set(at, cell);
      fastest = max(only(lanes_at(inside + at) > 0.0F, cell.signal), fastest);
    }
    return fastest;
  }

  // Sets a row of the new water, once it and the next are prepared.
  HWY_NOINLINE void step_faces(Index row) {
    const Columns columns = columns_;
    const float* const depths = forced_.depth.at(row, columns.first);
    const float* const depths_below = forced_.depth.at(row + 1, columns.first);
    float* const new_depths = next_.depth.at(row, columns.first);
    float* const east_flows = next_.east.at(row, columns.first);
    float* const south_flows = next_.south.at(row, columns.first);
    float* const east_velocities = next_.east_velocity.at(row, columns.first);
    float* const south_velocities = next_.south_velocity.at(row, columns.first);
    const Lanes dry_depth = step_.dry_depth;
    VectorList wet;
    wet.fill(columns.count, [&](Index at) HWY_ATTR FLOOD_INLINE {
      const Lanes depth = load(depths + at);
      const bool is_wet =
          any(max(depth, max(load(depths + at + 1), load(depths_below + at))) >= dry_depth);
      columns.with_lanes(at, [&](const auto& lanes) HWY_ATTR FLOOD_INLINE {
        lanes.store(depth.values, new_depths + at);
        if (is_wet) return;
        lanes.store(all(0), east_flows + at);
        lanes.store(all(0), south_flows + at);
        lanes.store(all(0), east_velocities + at);
        lanes.store(all(0), south_velocities + at);
      });
      return is_wet;
    });
    if (wet.empty()) return;
    step_faces_along<0>(row, wet, east_flows, east_velocities);
    step_faces_along<1>(row, wet, south_flows, south_velocities);
  }

 private:
  // In two loops, each of which fits 16 registers.
  template <int kAxis>
  HWY_NOINLINE void step_faces_along(Index row, const VectorList& wet, float* flows,
                                     float* velocities) {
    const Coefficients step = step_;
    const Columns columns = columns_;
    const OldFaces<Lanes, lanes_at> faces(old_, row, columns.first);
    const float* const beds = ground_.bed.at(row, columns.first);
    const float* const next_beds = beds + (kAxis == 0 ? 1 : ground_.bed.stride);
    const float* const depths = forced_.depth.at(row, columns.first);
    const float* const next_depths = depths + (kAxis == 0 ? 1 : forced_.depth.stride);
    const CellRow& cells = cells_in(row);
    const CellRow& next_cells = cells_in(row + kAxis);
    Scratch& scratch = scratch_;
    const auto here = [&](Index at) HWY_ATTR FLOOD_INLINE {
      return cells.side(kAxis, at, beds + at, depths + at);
    };
    const auto next = [&](Index at) HWY_ATTR FLOOD_INLINE {
      return next_cells.side(kAxis, at + 1 - kAxis, next_beds + at, next_depths + at);
    };
    // What the next row will be the first to touch. This loop leaves the memory idle.
    const std::array<const float*, 4> coming{
        flows + next_.east.stride, velocities + next_.east.stride,
        (kAxis == 0 ? old_.east_velocity : old_.south_velocity).at(row + 2, columns.first),
        kAxis == 0 ? ground_.bed.at(row + 2, columns.first)
                   : next_.depth.at(row + 1, columns.first)};
    for (const Index at : wet) {
      for (const float* const line : coming) __builtin_prefetch(line + at);
      hn::Store(push_face(step, here(at), next(at), faces.around(kAxis, at)).values, Wide(),
                &scratch.pushed[at]);
    }
    if (forced_.kicks[kAxis].data) {
      const float* const kicks = forced_.kicks[kAxis].at(row, columns.first);
      for (const Index at : wet)
        hn::Store(load(&scratch.pushed[at]) + load(kicks + at), Wide(), &scratch.pushed[at]);
    }
    for (const Index at : wet) {
      const Lanes pushed = load(&scratch.pushed[at]);
      const Face<Lanes> face = fill_face(step, here(at), next(at), faces.around(kAxis, at), pushed,
                                         brake_face(here(at), next(at), pushed));
      columns.with_lanes(at, [&](const auto& lanes) HWY_ATTR FLOOD_INLINE {
        lanes.store(face.flow.values, flows + at);
        lanes.store(face.velocity.values, velocities + at);
      });
    }
  }

  HWY_INLINE CellRow& cells_in(Index row) { return scratch_.rows[row & 1]; }

  const Coefficients& step_;
  const GroundView& ground_;
  const WaterView& old_;
  const Forced& forced_;
  const Water& next_;
  Columns columns_;
  Scratch& scratch_;
};

float StepFaces(const Coefficients& step, const GroundView& ground, const WaterView& old,
                const Forced& forced, const Water& next, const Window& box, Cells cells) {
  // Lanes that count for nothing read what is left in it. On the stack that could be denormal.
  thread_local Scratch scratch;
  Sweep sweep(step, ground, old, forced, next, box, scratch);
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
