#include "stencil/periodic.hpp"

namespace polder::stencil {
namespace {

Box3 original_of(const Grid& grid, const Box3& cells, const Point3& shift) {
  return overlap(shifted(cells, minus({}, shift)), grid.bounds);
}

std::vector<Box3> prepare_images(const Grid& grid, const core::RawRules& rules, const Box3& cells,
                                 Index first, Index end) {
  Box3 originals;
  for (const Point3& shift : grid.shifts_onto(grid.bounds, cells)) {
    originals = hull(originals, original_of(grid, cells, shift));
  }
  std::vector<Box3> images;
  for (const Box3& box : rules.prepare(originals, first, end)) {
    const Box3 stirred = overlap(box, grid.bounds);
    for (const Point3& shift : grid.shifts_onto(stirred, cells)) {
      images.push_back(shifted(stirred, shift));
    }
  }
  return images;
}

}  // namespace

void for_each_original(const Grid& grid, const core::RawSlice& slice,
                       const std::function<void(const core::RawSlice&)>& visit) {
  if (grid.bounds.covers(slice.box)) return visit(slice);
  for (const Point3& shift : grid.shifts_onto(grid.bounds, slice.box)) {
    core::RawSlice part = slice;
    part.box = original_of(grid, slice.box, shift);
    part.owned = original_of(grid, slice.owned, shift);
    part.addressing.corner = minus(slice.addressing.corner, shift);
    visit(part);
  }
}

core::RawRules for_images(const Grid& grid, const core::RawRules& rules) {
  core::RawRules wider = rules;
  wider.kernel = [&](const core::RawSlice& slice) { for_each_original(grid, slice, rules.kernel); };
  if (rules.rests) {
    wider.rests = [&](const core::RawSlice& slice) {
      bool all_rest = true;
      for_each_original(grid, slice, [&](const core::RawSlice& part) {
        all_rest = all_rest && rules.rests(part);
      });
      return all_rest;
    };
  }
  if (rules.prepare) wider.prepare = std::bind_front(prepare_images, grid, std::cref(rules));
  return wider;
}

}  // namespace polder::stencil
