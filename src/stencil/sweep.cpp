#include "stencil/sweep.hpp"

#include <cmath>

#include "stencil/scratch_cells.hpp"

namespace polder::stencil {
namespace {

// Under half of a small second-level cache, since another thread may share it.
constexpr Index kTileBytes = 400 << 10;
constexpr Index kTileColumns = 512;

// With a third side, a tile of that size would bring in a sixth of its cells at each step.
constexpr Index kSolidTileBytes = 2 << 20;
constexpr Index kSolidTileColumns = 1024;

constexpr Index kVectorCells = 16;

// A thread takes so many steps of a tile at once. Where tiles are few, short runs let threads
// follow each other through the same ones.
constexpr Index kLongRun = 32;
constexpr Index kShortRun = 4;
constexpr Index kManyTilesForEachThread = 32;

}  // namespace

std::optional<Sweep::Tiling> Sweep::tile(const Zone& zone, int threads) const {
  Box3 covered;  // by the tiles, at the first step
  for (Index step = 0; step < leg_.steps; ++step) {
    covered = hull(covered, shifted(zone.outline_at(step), grid_.travel(step)));
  }
  if (covered.empty()) return std::nullopt;

  Index cell_bytes = 0;
  for (const core::FieldSpec& field : storage_.fields()) {
    cell_bytes += std::ssize(field.outside) * (field.kind == core::FieldKind::kStepped ? 2 : 1);
  }
  Tiling tiling{covered.begin};
  Index tiles = 1;
  const auto cut = [&](std::size_t axis, Index most, Index unit) {
    const Index extent = covered.extent(axis);
    const Index even = ceiling_of(extent, ceiling_of(extent, std::max<Index>(most, 1)));
    tiling.size[axis] = ceiling_of(even, unit) * unit;
    tiles *= tiling.counts.at(2 - axis) = ceiling_of(extent, tiling.size[axis]);
  };
  const bool is_solid = grid_.first_axis == 0;
  cut(2, is_solid ? kSolidTileColumns : kTileColumns, kVectorCells);
  const Index rows = (is_solid ? kSolidTileBytes : kTileBytes) / std::max<Index>(cell_bytes, 1) /
                     std::max(tiling.size[2], kTileColumns / 3);
  cut(1, is_solid ? static_cast<Index>(std::sqrt(rows)) : rows, 1);
  cut(0, rows / tiling.size[1], 1);
  tiling.steps_together = tiles >= kManyTilesForEachThread * threads ? kLongRun : kShortRun;
  tiling.counts[3] = ceiling_of(leg_.steps, tiling.steps_together);
  return tiling;
}

void Sweep::step(const Zone& zone, const FirstActiveSteps& first_steps,
                 const FirstActiveSteps& settling, Threads& threads,
                 const std::function<void()>& errand) {
  first_steps_ = &first_steps;
  const bool has_records =
      std::ranges::count(storage_.fields(), core::FieldKind::kRecord, &core::FieldSpec::kind) > 0;
  settling_ = rules_.rests && (has_records || rules_.settle) ? &settling : nullptr;
  if (const std::optional<Tiling> tiling = tile(zone, threads.count())) {
    const auto task = [&](const LatticePoint& point) { step_tile(zone, *tiling, point); };
    run_wavefront(tiling->counts, task, threads, errand);
  } else if (errand) {
    errand();
  }
}

void Sweep::step_tile(const Zone& zone, const Tiling& tiling, const LatticePoint& point) {
  Point3 corner;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    corner[axis] = tiling.origin[axis] + point.at(2 - axis) * tiling.size[axis];
  }
  const auto cells_at = [&](Index step) {
    const Point3 begin = minus(corner, grid_.travel(step));
    return Box3{begin, plus(begin, tiling.size)};
  };
  const Index first = point[3] * tiling.steps_together;
  const Index last = std::min(first + tiling.steps_together, leg_.steps) - 1;
  const auto swallows = [&](const Frustum& hole) {
    return hole.at(first).covers(cells_at(first)) && hole.at(last).covers(cells_at(last));
  };
  if (std::ranges::any_of(zone.without, swallows)) return;
  if (is_idle(hull(cells_at(first), cells_at(last)), first, last)) return;
  for (Index step = first; step <= last; ++step) {
    step_around(intersection(cells_at(step), zone.outline_at(step)), zone.without, zone.owned,
                step);
  }
}

bool Sweep::is_idle(const Box3& cells, Index first, Index last) const {
  if (first == 0 && settling_ != nullptr && settling_->any_moves(cells, 0)) return false;
  const auto end = watched_.begin() + last + 1;
  return !first_steps_->any_moves(cells, last) &&
         std::find(watched_.begin() + first, end, true) == end;
}

void Sweep::step_around(Box3 box, std::span<const Frustum> holes, const Box3& owned, Index step) {
  if (box.empty()) return;
  if (holes.empty()) return step_box(box, owned, step);
  const Box3 hole = holes.front().at(step);
  if (intersection(box, hole).empty()) return step_around(box, holes.subspan(1), owned, step);
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    Box3 before = box;
    Box3 after = box;
    before.end[axis] = box.begin[axis] = std::max(box.begin[axis], hole.begin[axis]);
    after.begin[axis] = box.end[axis] = std::min(box.end[axis], hole.end[axis]);
    step_around(before, holes.subspan(1), owned, step);
    step_around(after, holes.subspan(1), owned, step);
  }
}

void Sweep::step_box(const Box3& box, const Box3& owned, Index step) {
  const auto slice_of = [&](const Box3& cells, Index steps_ahead) {
    core::RawSlice slice = storage_.slice(cells, steps_ahead_ + steps_ahead);
    slice.owned = overlap(cells, owned);
    slice.step = leg_.first + step;
    return slice;
  };
  thread_local std::vector<Box3> parts;
  first_steps_->find_moving(box, step, parts);
  for (const Box3& part : parts) {
    core::RawSlice slice = slice_of(part, step);
    slice.purpose = core::RawSlice::Purpose::kStep;
    storage_.networks().carry_on(slice);
    rules_.kernel(slice);
    useful_cells_.fetch_add(slice.owned.size(), std::memory_order_relaxed);
    repeated_cells_.fetch_add(part.size() - slice.owned.size(), std::memory_order_relaxed);
  }
  if (step == 0 && settling_ != nullptr) record_rest(overlap(box, owned), parts);
  if (const Box3 seen = overlap(box, owned); watched_[step] && !seen.empty()) {
    rules_.watch(slice_of(seen, step + 1));
  }
}

// On a copy, so that ground which stays zero still takes no memory.
void Sweep::record_rest(const Box3& cells, std::span<const Box3> moving) const {
  if (cells.empty()) return;
  std::vector<Box3> settling;
  settling_->find_moving(cells, 0, settling);
  for (const Box3& part : difference(settling, moving)) {
    core::RawSlice slice = storage_.slice(part, steps_ahead_);
    slice.step = leg_.first;
    const ScratchCells scratch(grid_, storage_, slice);
    rules_.kernel(scratch.slice());
    scratch.hand_back_records();
  }
}

}  // namespace polder::stencil
