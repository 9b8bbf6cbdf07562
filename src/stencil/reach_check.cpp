#include "stencil/reach_check.hpp"

#include <fmt/core.h>

#include <random>

#include "stencil/scratch_cells.hpp"

namespace polder::stencil {
namespace {

constexpr int kMostDraws = 64;
constexpr int kMostTrials = 4;

// As a number of any type it is large, and finite.
constexpr std::byte kOtherFiller{0x45};

// In cells, by the number of dimensions. A read that goes further is beyond the scratch's memory.
constexpr std::array<Index, 4> kWideMargins{0, 0, 256, 16};

// Two copies of a slice, with different values beyond the reach.
class Probe {
 public:
  Probe(const Grid& grid, const ReachMap& map, const FieldStorage& storage,
        const core::RawSlice& cells, Index margin)
      : scratches_{ScratchCells(grid, storage, without_records(cells), {}, margin,
                                map.grid_for(grid, cells.box).reach),
                   ScratchCells(grid, storage, without_records(cells), kOtherFiller, margin,
                                map.grid_for(grid, cells.box).reach)} {}

  bool overreaches(const Box3& part, const core::RawRules& rules) {
    const auto outcome = [&](std::size_t which) {
      ScratchCells& scratch = scratches_.at(which);
      scratch.narrow_to(part);
      rules.kernel(scratch.slice());
      return scratch.next_values();
    };
    const std::vector<std::byte> first = outcome(0);
    const std::vector<std::byte> second = outcome(1);
    // The padding of a struct may differ from call to call.
    return first != second && outcome(1) == second && outcome(0) == first;
  }

 private:
  static core::RawSlice without_records(core::RawSlice cells) {
    cells.owned = {};  // so the kernel counts and records nothing
    return cells;
  }

  std::array<ScratchCells, 2> scratches_;
};

// A read beyond the reach is so along some axis, and shows in a layer one cell thick across that.
std::optional<Point3> search_all(const Grid& grid, const ReachMap& map, const FieldStorage& storage,
                                 const core::RawSlice& cells, const core::RawRules& rules) {
  Probe probe(grid, map, storage, cells, kWideMargins.at(3 - grid.first_axis));
  std::optional<Point3> found;
  for (std::size_t axis = grid.first_axis; axis < 3; ++axis) {
    for (Index at = cells.box.begin[axis]; at < cells.box.end[axis] && !found; ++at) {
      Box3 layer = cells.box;
      layer.begin[axis] = at;
      layer.end[axis] = at + 1;
      if (!probe.overreaches(layer, rules)) continue;
      for_each_point(layer, [&](const Point3& cell) {
        if (!found && probe.overreaches(box_of(cell), rules)) found = cell;
      });
    }
  }
  return found;
}

}  // namespace

std::optional<Point3> find_overreach(const Grid& grid, const ReachMap& map,
                                     const FieldStorage& storage, const Box3& box,
                                     const FirstActiveSteps& first_steps,
                                     const core::RawRules& rules, Index step) {
  std::minstd_rand random(step + 1);
  for (int draws = 0, trials = 0; !box.empty() && draws < kMostDraws && trials < kMostTrials;
       ++draws) {
    Point3 at = box.begin;
    for (std::size_t axis = 0; axis < 3; ++axis)
      at[axis] += static_cast<Index>(random() % box.extent(axis));
    core::RawSlice cell = storage.slice(box_of(at));
    if (!box.covers(grid.origin_of(cell.box, 1)) || !first_steps.any_moves(cell.box, 0)) continue;
    cell.step = step;
    if (Probe(grid, map, storage, cell, ScratchCells::kUsualMargin).overreaches(cell.box, rules))
      return at;
    ++trials;
  }
  return std::nullopt;
}

void refuse_overreach(core::Worker& worker, const Grid& grid, const ReachMap& map,
                      const std::optional<Point3>& cell) {
  if (!cell) return;
  if (const Index reach = map.grid_for(grid, box_of(*cell)).reach; reach < grid.reach) {
    worker.fail(
        fmt::format("the kernel's result for cell {} depends on cells beyond the stencil's reach "
                    "of {}, but `reads_far` is false for all around it",
                    describe(*cell, 3 - grid.first_axis), reach));
  }
  worker.fail(
      fmt::format("the kernel's result for cell {} depends on cells beyond the stencil's reach of "
                  "{}. Declare a greater reach",
                  describe(*cell, 3 - grid.first_axis), grid.reach));
}

ReachWatch::ReachWatch(const Grid& grid, const ReachMap& map, const FieldStorage& storage,
                       const core::RawRules& rules)
    : watched_(rules) {
  watched_.kernel = [&](const core::RawSlice& cells) {
    if (const auto cell =
            cells.box.empty() ? std::nullopt : search_all(grid, map, storage, cells, rules)) {
      const std::scoped_lock lock(mutex_);
      if (!overreach_) overreach_ = cell;
    }
    rules.kernel(cells);
  };
}

}  // namespace polder::stencil
