#include "stencil/sweep.hpp"

#include <cmath>

namespace polder::stencil {
namespace {

// Half of a small second-level cache, since another thread may share it.
constexpr Index kTileBytes = 512 << 10;
constexpr Index kTileColumns = 384;
constexpr Index kVectorCells = 16;

// Few enough that several threads find work in a small box.
constexpr Index kStepsTogether = 4;

// Visits the parts of `box` around `hole`.
void for_each_part_around(Box3 box, const Box3& hole, auto visit) {
  if (intersection(box, hole).empty()) return visit(box);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    Box3 before = box;
    Box3 after = box;
    before.end[axis] = box.begin[axis] = std::max(box.begin[axis], hole.begin[axis]);
    after.begin[axis] = box.end[axis] = std::min(box.end[axis], hole.end[axis]);
    visit(before);
    visit(after);
  }
}

}  // namespace

Box3 clear_of(Box3 box, std::span<const Box3> taken) {
  for (const Box3& other : taken) {
    if (intersection(box, other).empty()) continue;
    Box3 best;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      std::array sides{box, box};
      sides[0].end[axis] = other.begin[axis];
      sides[1].begin[axis] = other.end[axis];
      for (const Box3& side : sides) {
        if (side.size() > best.size()) best = side;
      }
    }
    box = best;
  }
  return box;
}

Sweep::Sweep(const Grid& grid, const Canvas& canvas, const RestMap& rest_map,
             const core::RawRules& rules, const Plan& plan)
    : grid_(grid), canvas_(canvas), rest_map_(rest_map), rules_(rules), plan_(plan) {
  for (Index step = 0; step < plan.leg.steps; ++step) {
    watched_.push_back(rules.watches && rules.watches(plan.leg.first + step));
  }
  if (plan.leg.steps > 0 && !plan.target.empty()) plan_tiles();
}

void Sweep::plan_tiles() {
  Index cell_bytes = 0;
  for (const core::FieldSpec& field : canvas_.fields()) {
    cell_bytes += std::ssize(field.outside) * (field.kind == core::FieldKind::kStepped ? 2 : 1);
  }
  origin_ = outline_at(0).begin;
  const Point3 span = minus(plus(plan_.target.end, grid_.travel(plan_.leg.steps - 1)), origin_);
  const auto cut = [&](std::size_t axis, Index most, Index unit) {
    const Index even = ceiling_of(span[axis], ceiling_of(span[axis], std::max<Index>(most, 1)));
    tile_size_[axis] = ceiling_of(even, unit) * unit;
    lattice_.at(2 - axis) = ceiling_of(span[axis], tile_size_[axis]);
  };
  cut(2, kTileColumns, kVectorCells);
  const Index rows = kTileBytes / cell_bytes / std::max(tile_size_[2], kTileColumns / 2);
  cut(1, grid_.first_axis == 0 ? static_cast<Index>(std::sqrt(rows)) : rows, 1);
  cut(0, rows / tile_size_[1], 1);
  lattice_[3] = ceiling_of(plan_.leg.steps, kStepsTogether);
}

Box3 Sweep::outline_at(Index step) const {
  return grid_.origin_of(plan_.target, plan_.leg.steps - 1 - step);
}

// It grows into the room that the rim leaves, except where there is no rim.
Box3 Sweep::core_at(Index step) const {
  if (plan_.core.empty()) return {};
  const Point3 inset = grid_.travel(plan_.leg.steps - 1 - step);
  Box3 core = outline_at(step);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (plan_.core.begin[axis] != plan_.target.begin[axis]) {
      core.begin[axis] = plan_.core.begin[axis] + inset[axis];
    }
    if (plan_.core.end[axis] != plan_.target.end[axis]) {
      core.end[axis] = plan_.core.end[axis] - inset[axis];
    }
  }
  return core;
}

void Sweep::step_rim(Threads& threads) {
  if (lattice_[3] == 0 || plan_.core == plan_.target) return;
  run_wavefront(lattice_, [&](const LatticePoint& point) { step_tile(Part::kRim, point); }, threads,
                {});
}

void Sweep::step_core(Threads& threads, const std::function<void()>& errand) {
  if (lattice_[3] == 0 || plan_.core.empty()) return errand();
  run_wavefront(
      lattice_, [&](const LatticePoint& point) { step_tile(Part::kCore, point); }, threads, errand);
}

void Sweep::step_tile(Part part, const LatticePoint& point) {
  Point3 corner;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    corner[axis] = origin_[axis] + point.at(2 - axis) * tile_size_[axis];
  }
  const Index first = point[3] * kStepsTogether;
  for (Index step = first; step < std::min(first + kStepsTogether, plan_.leg.steps); ++step) {
    const Point3 begin = minus(corner, grid_.travel(step));
    const Box3 tile{begin, plus(begin, tile_size_)};
    const auto step_part = [&](const Box3& box) { step_box(box, step); };
    if (part == Part::kCore) {
      step_part(intersection(tile, core_at(step)));
    } else {
      for_each_part_around(intersection(tile, outline_at(step)), core_at(step), step_part);
    }
  }
}

void Sweep::step_box(const Box3& box, Index step) {
  if (box.empty()) return;
  const auto slice_of = [&](const Box3& cells, Index steps_ahead) {
    core::RawSlice slice = canvas_.slice(cells, steps_ahead);
    slice.owned = overlap(cells, plan_.owned);
    slice.step = plan_.leg.first + step;
    return slice;
  };
  thread_local std::vector<Box3> parts;
  rest_map_.find_moving(box, step, parts);
  for (const Box3& part : parts) {
    const core::RawSlice slice = slice_of(part, step);
    rules_.kernel(slice);
    useful_cells_.fetch_add(slice.owned.size(), std::memory_order_relaxed);
    repeated_cells_.fetch_add(part.size() - slice.owned.size(), std::memory_order_relaxed);
  }
  if (const Box3 owned = overlap(box, plan_.owned); watched_[step] && !owned.empty()) {
    rules_.watch(slice_of(owned, step + 1));
  }
}

}  // namespace polder::stencil
