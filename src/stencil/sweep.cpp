#include "stencil/sweep.hpp"

#include <cmath>
#include <utility>

#include "os/process/thread_time.hpp"
#include "stencil/scratch_cells.hpp"

namespace polder::stencil {
namespace {

// Under half of a small second-level cache, since another thread may share it.
constexpr Index kTileBytes = 400 << 10;

// With a third side, a tile of that size would bring in a sixth of its cells at each step.
constexpr Index kSolidTileBytes = 1 << 20;
constexpr Index kPlanesForEachRow = 4;  // so that the planes around a cell stay in a nearer cache

// A shorter row takes as much of the cache, with the cells around it.
constexpr Index kShortestRow = 170;

// A kernel with a long reach works on the cells around its box too.
constexpr Index kLeastReachesInTile = 6;

// At a block that has moved, since each look may be a call into an interpreter.
constexpr Index kStepsBetweenLooks = 128;

}  // namespace

bool Sweep::do_a_portion() {
  if (tiles_done_ == 0) begin();
  if (tiles_ > 0) setting_.rules->cost ? time_tile(tiles_done_++) : step_tile(tiles_done_++);
  Tally& tally = setting_.tally;
  tally.passed +=
      piece_.volume / std::max<Index>(tiles_, 1) + (tiles_done_ == 1 ? piece_.volume % tiles_ : 0);
  tally.repeated += std::exchange(stepped_cells_, 0) - useful_cells_;
  tally.useful += std::exchange(useful_cells_, 0);
  return tiles_done_ < tiles_;
}

void Sweep::begin() {
  if (stage_.first == setting_.copied_step) {
    zone_.for_each_part(piece_.shape.first, 0, [&](const Box3& part) {
      setting_.boundary_copy.add(part, stage_.first - setting_.present);
    });
  }
  if (stage_.at_start != nullptr) {
    moving_ = stage_.at_start->spread(setting_.grid_of_rest(), piece_.hull, stage_.steps);
    if (!moving_.all_move()) changed_ = stage_.at_start->changed(setting_.grid, piece_.hull);
  }
  if (!is_idle(piece_.hull)) cut_into_tiles();
}

void Sweep::cut_into_tiles() {
  Box3 covered;  // by the tiles, at the first step
  for (Index step = 0; step < stage_.steps; ++step) {
    const Box3 outline = intersection(piece_.shape.at(step), zone_.outline_at(step));
    covered = hull(covered, shifted(intersection(outline, piece_.hull), grid_.travel(step)));
  }
  Index cell_bytes = 0;
  for (const core::FieldSpec& field : setting_.storage.fields()) {
    cell_bytes += std::ssize(field.outside) * (field.kind == core::FieldKind::kStepped ? 2 : 1);
  }
  first_tile_ = covered;
  const auto cut = [&](std::size_t axis, Index most) {
    const Index count = ceiling_of(covered.extent(axis), std::max<Index>(most, 1));
    first_tile_.end[axis] = covered.begin[axis] + ceiling_of(covered.extent(axis), count);
    return count;
  };
  const bool is_solid = setting_.grid.first_axis == 0;
  const Index rows = (is_solid ? kSolidTileBytes : kTileBytes) / std::max<Index>(cell_bytes, 1) /
                     std::max(piece_.hull.extent(2), kShortestRow);
  tiles_in_plane_ = cut(1, is_solid ? static_cast<Index>(std::sqrt(rows / kPlanesForEachRow))
                                    : std::max(rows, kLeastReachesInTile * grid_.reach));
  tiles_ = tiles_in_plane_ * cut(0, rows / first_tile_.extent(1));
}

// Cells settle only once, so that time would make the few that move among them look dear.
void Sweep::time_tile(Index number) {
  const Duration before = thread_cpu_time();
  stepped_hull_ = {};
  settling_ = {};
  step_tile(number);
  if (stepped_cells_ == 0) return;
  const Duration time = thread_cpu_time() - before - settling_;
  setting_.scales.count(stepped_hull_, stepped_cells_, time);
  setting_.tally.useful_nanoseconds +=
      static_cast<Index>(static_cast<double>(time.count()) * static_cast<double>(useful_cells_) /
                         static_cast<double>(stepped_cells_));
}

void Sweep::step_tile(Index number) {
  const Box3 tile = shifted(first_tile_, {number / tiles_in_plane_ * first_tile_.extent(0),
                                          number % tiles_in_plane_ * first_tile_.extent(1), 0});
  const auto cells_at = [&](Index step) { return shifted(tile, grid_.travel(-step)); };
  if (is_idle(intersection(hull(tile, cells_at(stage_.steps - 1)), piece_.hull))) return;
  for (Index step = 0; step < stage_.steps; ++step) {
    zone_.for_each_part(intersection(cells_at(step), piece_.shape.at(step)), step,
                        [&](const Box3& part) { step_box(part, step); });
  }
}

bool Sweep::is_idle(const Box3& cells) const {
  return changed_ && !changed_->any_moves(cells, 0) &&
         !moving_.any_moves(cells, stage_.steps - 1) &&
         std::find(stage_.watched.begin(), stage_.watched.end(), true) == stage_.watched.end();
}

core::RawSlice Sweep::slice_of(const Box3& cells, Index step) const {
  core::RawSlice slice = setting_.storage.slice(cells, stage_.first + step - setting_.present);
  slice.owned = overlap(cells, zone_.owned);
  slice.step = stage_.first + step;
  return slice;
}

void Sweep::step_box(const Box3& box, Index step) {
  thread_local std::vector<Box3> parts;
  moving_.find_moving(box, step, parts);
  for (const Box3& part : parts) {
    core::RawSlice slice = slice_of(part, step);
    slice.purpose = core::RawSlice::Purpose::kStep;
    slice.skew = grid_.reach;
    setting_.storage.networks().carry_on(slice);
    setting_.rules->kernel(slice);
    useful_cells_ += slice.owned.size();
    stepped_cells_ += part.size();
    stepped_hull_ = hull(stepped_hull_, part);
    if (step + 1 == stage_.steps && stage_.at_end != nullptr) mark(part);
  }
  if (step == 0 && changed_) {
    const auto clock = [&] { return setting_.rules->cost ? thread_cpu_time() : Duration{}; };
    const Duration before = clock();
    settle(box, parts);
    settling_ += clock() - before;
  }
  if (const Box3 seen = overlap(box, zone_.owned); stage_.watched[step] && !seen.empty()) {
    core::RawSlice slice = slice_of(seen, step + 1);
    --slice.step;
    setting_.rules->watch(slice);
  }
}

// Cells that have come to rest take one step for their records alone. It is on a copy, so that
// ground which stays zero still takes no memory.
void Sweep::settle(const Box3& box, std::span<const Box3> moving) const {
  const FieldStorage& storage = setting_.storage;
  const core::RawRules& rules = *setting_.rules;
  const bool has_records =
      std::ranges::count(storage.fields(), core::FieldKind::kRecord, &core::FieldSpec::kind) > 0;
  std::vector<Box3> changed;
  changed_->find_moving(box, 0, changed);
  for (const Box3& part : difference(changed, moving)) {
    storage.mirror(part, stage_.first - setting_.present);
    const Box3 owned = overlap(part, zone_.owned);
    if (owned.empty() || !(has_records || rules.settle || rules.settle_before)) continue;
    const ScratchCells scratch(setting_.grid, storage, slice_of(owned, 0));
    rules.kernel(scratch.slice());
    scratch.hand_back_records();
  }
}

void Sweep::mark(const Box3& stepped) const {
  const Blocks blocks(setting_.grid);
  const bool looks_at_all = stage_.first % kStepsBetweenLooks < stage_.steps;
  for_each_point(blocks.over(stepped), [&](const Point3& block) {
    if (stage_.at_end->has(block, Marks::kMoves)) return;
    const Box3 cells = intersection(stepped, blocks.cells_of(block));
    const bool rests =
        (looks_at_all || !stage_.at_start->has(block, Marks::kMoves)) &&
        setting_.rules->rests(setting_.storage.slice(cells, stage_.end() - setting_.present));
    stage_.at_end->add(cells, rests ? Marks::kChanged : Marks::kMoves);
  });
}

}  // namespace polder::stencil
