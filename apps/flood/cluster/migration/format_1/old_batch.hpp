// A worker took up to three steps as a batch, in as many supersteps: its top and bottom rows one
// step in each, and one band of the rows between them all steps at once. In a job of one level, a
// save could fall within a batch. Its rows are then up to two steps apart, and stay so.
#pragma once

#include <span>

#include "core/clock.hpp"
#include "core/water.hpp"

namespace flood::migration::format_1 {

// In floats, of the array "batch seams".
Index batch_store_size(const Window& block);

// Where rows are ahead of their neighbours, water has left or entered only one side of the face
// between them. This does the same for the other side, so that none is made or lost. The block's
// edges have taken the first `taken` ticks of the epoch.
void close_batch(const Problem& problem, const Window& block, std::span<const Tick> epoch,
                 Index taken, const float* store, const Water& water);

}  // namespace flood::migration::format_1
