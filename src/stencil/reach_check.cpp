#include "stencil/reach_check.hpp"

#include <random>

#include "stencil/sketch.hpp"

namespace polder::stencil {
namespace {

constexpr int kMostDraws = 64;
constexpr int kMostTrials = 4;

// As a number of any type it is large, and finite.
constexpr std::byte kOtherFiller{0x45};

bool overreaches(const Grid& grid, const Canvas& canvas, const core::RawSlice& cell,
                 const core::RawRules& rules) {
  const auto outcome = [&](std::byte filler) {
    const Sketch sketch(grid, canvas, cell, filler);
    rules.kernel(sketch.slice());
    return sketch.next_values();
  };
  const std::vector<std::byte> first = outcome({});
  const std::vector<std::byte> second = outcome(kOtherFiller);
  // The padding of a struct may differ from call to call.
  return first != second && outcome(kOtherFiller) == second && outcome({}) == first;
}

}  // namespace

std::optional<Point3> find_overreach(const Grid& grid, const Canvas& canvas, const Box3& box,
                                     const Onsets& onsets, const core::RawRules& rules,
                                     Index step) {
  std::minstd_rand random(step + 1);
  for (int draws = 0, trials = 0; !box.empty() && draws < kMostDraws && trials < kMostTrials;
       ++draws) {
    Point3 at = box.begin;
    for (std::size_t axis = 0; axis < 3; ++axis)
      at[axis] += static_cast<Index>(random() % box.extent(axis));
    core::RawSlice cell = canvas.slice({at, plus(at, {1, 1, 1})});
    if (!box.covers(grid.origin_of(cell.box, 1)) || !onsets.any_moves(cell.box, 0)) continue;
    cell.owned = {};  // so the kernel counts and records nothing
    cell.step = step;
    if (overreaches(grid, canvas, cell, rules)) return at;
    ++trials;
  }
  return std::nullopt;
}

}  // namespace polder::stencil
