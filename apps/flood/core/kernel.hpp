#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/ground.hpp"
#include "core/scheme.hpp"
#include "core/survey.hpp"

// The vector loops over a box of cells. Every width gives the same bits. They write nothing beyond
// the box, but may load up to a line of the cache beyond either end of the rows that they read.
namespace flood::kernel {

// Where the box's cells are, which tells what is worth fetching ahead. A skewed tile is in the
// cache but for the row and the column by which it moves back at each step
// (journal/stencil-tiling.md).
enum class Cells { kInCache, kInSkewedTile, kInMemory };

// Sets the box in `next` from the cells within one of it in `old`, and returns its greatest old
// depth and the fastest current through its cells' east and south faces.
Survey move_water(const scheme::Coefficients& step, const GroundView& ground, const WaterView& old,
                  const Water& next, const Window& box, Cells cells = Cells::kInCache);

// Whether the box has no flow, and no cell as deep as `dry_depth`.
bool is_still(const WaterView& water, const Window& box, float dry_depth);

// Raises the peaks to the depth at `time`.
void record_peaks(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                  float dry_depth, float time);

// The instruction sets that this processor can run, the widest first. That one is the default.
std::vector<std::string> instruction_sets();

// Throws InputError if `name` is not one of them.
void use_instruction_set(std::string_view name);

}  // namespace flood::kernel
