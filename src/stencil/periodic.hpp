// A grid that wraps around. A team at its edge also holds, and steps, images of the cells at the
// other edge, under indices beyond the grid. Only this file tells those from other cells, so that
// a program sees none.
#pragma once

#include "polder/stencil_core.hpp"
#include "stencil/grid.hpp"

namespace polder::stencil {

// Calls `visit` on each part of the slice, under the indices that its cells have in the grid.
void for_each_original(const Grid& grid, const core::RawSlice& slice,
                       const std::function<void(const core::RawSlice&)>& visit);

// Rules that take images too. They refer to the given ones.
core::RawRules for_images(const Grid& grid, const core::RawRules& rules);

}  // namespace polder::stencil
