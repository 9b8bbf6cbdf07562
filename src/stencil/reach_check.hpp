// Finds a kernel that reads beyond its reach, at no cost to its views.
#pragma once

#include "stencil/canvas.hpp"
#include "stencil/onsets.hpp"

namespace polder::stencil {

// Tries the kernel on a few cells of `box` at that step, with two sets of values beyond their
// reach. Returns a cell whose next values follow those.
std::optional<Point3> find_overreach(const Grid& grid, const Canvas& canvas, const Box3& box,
                                     const Onsets& onsets, const core::RawRules& rules, Index step);

}  // namespace polder::stencil
