#include "stencil/sweep.hpp"

#include <cmath>

namespace polder::stencil {
namespace {

// Half of a small second-level cache, since another thread may share it.
constexpr Index kTileBytes = 512 << 10;
constexpr Index kTileColumns = 384;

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

Sweep::Sweep(const Grid& grid, const Canvas& canvas, const RestMap& rest_map,
             const core::RawRules& rules, const Leg& leg)
    : grid_(grid), canvas_(canvas), rest_map_(rest_map), rules_(rules), leg_(leg) {
  for (Index step = 0; step < leg.steps; ++step) {
    watched_.push_back(rules.watches && rules.watches(leg.first + step));
  }
}

std::optional<Sweep::Tiling> Sweep::tile(const Zone& zone, int threads) const {
  Box3 covered;  // by the tiles, at the first step
  for (Index step = 0; step < leg_.steps; ++step) {
    covered = hull(covered, shifted(zone.outline_at(step), grid_.travel(step)));
  }
  if (covered.empty()) return std::nullopt;

  Index cell_bytes = 0;
  for (const core::FieldSpec& field : canvas_.fields()) {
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
                     std::max(tiling.size[2], kTileColumns / 2);
  cut(1, is_solid ? static_cast<Index>(std::sqrt(rows)) : rows, 1);
  cut(0, rows / tiling.size[1], 1);
  tiling.steps_together = tiles >= kManyTilesForEachThread * threads ? kLongRun : kShortRun;
  tiling.counts[3] = ceiling_of(leg_.steps, tiling.steps_together);
  return tiling;
}

void Sweep::step(const Zone& zone, Threads& threads, const std::function<void()>& errand) {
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
  const Index first = point[3] * tiling.steps_together;
  for (Index step = first; step < std::min(first + tiling.steps_together, leg_.steps); ++step) {
    const Point3 begin = minus(corner, grid_.travel(step));
    step_around(intersection({begin, plus(begin, tiling.size)}, zone.outline_at(step)),
                zone.without, zone.owned, step);
  }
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
    core::RawSlice slice = canvas_.slice(cells, steps_ahead);
    slice.owned = overlap(cells, owned);
    slice.step = leg_.first + step;
    return slice;
  };
  thread_local std::vector<Box3> parts;
  rest_map_.find_moving(box, step, parts);
  for (const Box3& part : parts) {
    const core::RawSlice slice = slice_of(part, step);
    // The tile above has left the cache, and the next step reaches further into it.
    Box3 ahead = shifted(part, {0, -2 * grid_.reach, 0});
    ahead.end[1] = ahead.begin[1] + grid_.reach;
    if (grid_.first_axis == 1) canvas_.fetch(overlap(ahead, canvas_.cells()));
    rules_.kernel(slice);
    useful_cells_.fetch_add(slice.owned.size(), std::memory_order_relaxed);
    repeated_cells_.fetch_add(part.size() - slice.owned.size(), std::memory_order_relaxed);
  }
  if (const Box3 seen = overlap(box, owned); watched_[step] && !seen.empty()) {
    rules_.watch(slice_of(seen, step + 1));
  }
}

}  // namespace polder::stencil
