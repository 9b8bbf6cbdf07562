// Hands the points of a four-dimensional lattice to threads, each after its predecessor along every
// axis. A slow thread holds up only what follows from its own point.
#pragma once

#include <array>

#include "stencil/grid.hpp"
#include "stencil/threads.hpp"

namespace polder::stencil {

using LatticePoint = std::array<Index, 4>;

// The caller's thread first does `errand`.
void run_wavefront(const LatticePoint& extents,
                   const std::function<void(const LatticePoint&)>& task, Threads& threads,
                   const std::function<void()>& errand);

}  // namespace polder::stencil
