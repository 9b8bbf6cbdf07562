#pragma once

#include <functional>
#include <polder/polder.hpp>

#include "core/results.hpp"

namespace flood {

// Sets the cells of a window inside this worker's box, alike in every superstep.
using FillCells = std::function<void(const polder::Step& step, const Plane<FinalCell>& cells)>;

// Called on rank 0 alone.
using GetReports = std::function<std::vector<Report>(const polder::Step& step)>;

// The workers that hold the cells compress them, and write them too if they all see one folder.
// Otherwise rank 0 writes what they have compressed. `boxes` are by rank, tile the grid, and may be
// empty. All workers call this outside all loops. It declares open arrays, after which every
// boundary waits for the whole job.
void write_results(polder::Job& job, const Results& results, std::span<const Window> boxes,
                   const FillCells& fill, const GetReports& reports);

}  // namespace flood
