#include "stencil/sweep.hpp"

#include <cmath>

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

Sweep::Sweep(Stepper stepper, Onsets onsets, Zone zone, int threads)
    : stepper_(std::move(stepper)),
      onsets_(std::move(onsets)),
      zone_(std::move(zone)),
      tiling_(tile(threads)),
      wavefront_(tiling_.counts) {}

Sweep::Tiling Sweep::tile(int threads) const {
  const Grid& grid = stepper_.grid();
  Box3 covered;  // by the tiles, at the first step
  for (Index step = 0; step < stepper_.steps(); ++step) {
    covered = hull(covered, shifted(zone_.outline_at(step), grid.travel(step)));
  }
  if (covered.empty()) return {};

  Index cell_bytes = 0;
  for (const core::FieldSpec& field : stepper_.canvas().fields()) {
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
  const bool is_solid = grid.first_axis == 0;
  cut(2, is_solid ? kSolidTileColumns : kTileColumns, kVectorCells);
  const Index rows = (is_solid ? kSolidTileBytes : kTileBytes) / std::max<Index>(cell_bytes, 1) /
                     std::max(tiling.size[2], kTileColumns / 3);
  cut(1, is_solid ? static_cast<Index>(std::sqrt(rows)) : rows, 1);
  cut(0, rows / tiling.size[1], 1);
  tiling.steps_together = tiles >= kManyTilesForEachThread * threads ? kLongRun : kShortRun;
  tiling.counts[3] = ceiling_of(stepper_.steps(), tiling.steps_together);
  return tiling;
}

void Sweep::work() {
  wavefront_.work([&](const LatticePoint& point) { step_tile(zone_, point); });
}

void Sweep::finish(Threads& threads, const std::function<void()>& errand) {
  if (wavefront_.share_left() > 0) {
    threads.run([&] { work(); }, errand);
  } else if (errand) {
    errand();
  }
}

void Sweep::narrow(const Frustum& funnel, Threads& threads) {
  Zone outside = zone_;
  outside.without.push_back(funnel);
  Wavefront pass(tiling_.counts);
  threads.run([&] {
    pass.work([&](const LatticePoint& point) {
      if (!wavefront_.is_done(point)) step_tile(outside, point);
    });
  });
  zone_.within[0] = funnel;
}

void Sweep::step_tile(const Zone& zone, const LatticePoint& point) const {
  Point3 corner;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    corner[axis] = tiling_.origin[axis] + point.at(2 - axis) * tiling_.size[axis];
  }
  const auto cells_at = [&](Index step) {
    const Point3 begin = minus(corner, stepper_.grid().travel(step));
    return Box3{begin, plus(begin, tiling_.size)};
  };
  const Index first = point[3] * tiling_.steps_together;
  const Index last = std::min(first + tiling_.steps_together, stepper_.steps()) - 1;
  const auto swallows = [&](const Frustum& hole) {
    return hole.at(first).covers(cells_at(first)) && hole.at(last).covers(cells_at(last));
  };
  if (std::ranges::any_of(zone.without, swallows) ||
      stepper_.is_idle(hull(cells_at(first), cells_at(last)), first, last, onsets_)) {
    return;
  }
  for (Index step = first; step <= last; ++step) {
    step_around(intersection(cells_at(step), zone.outline_at(step)), zone.without, step);
  }
}

void Sweep::step_around(Box3 box, std::span<const Frustum> holes, Index step) const {
  if (box.empty()) return;
  if (holes.empty()) return stepper_.step(box, zone_.owned, step, onsets_);
  const Box3 hole = holes.front().at(step);
  if (intersection(box, hole).empty()) return step_around(box, holes.subspan(1), step);
  for (std::size_t axis = stepper_.grid().first_axis; axis < 3; ++axis) {
    Box3 before = box;
    Box3 after = box;
    before.end[axis] = box.begin[axis] = std::max(box.begin[axis], hole.begin[axis]);
    after.begin[axis] = box.end[axis] = std::min(box.end[axis], hole.end[axis]);
    step_around(before, holes.subspan(1), step);
    step_around(after, holes.subspan(1), step);
  }
}

}  // namespace polder::stencil
