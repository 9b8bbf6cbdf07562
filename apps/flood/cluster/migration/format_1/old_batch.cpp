#include "cluster/migration/format_1/old_batch.hpp"

#include <algorithm>

namespace flood::migration::format_1 {
namespace {

// The store has the first row of each band, and then four slots for each step of a batch. A slot
// starts with the flows through a row of faces, from two columns before the block.
enum Slot { kTopSlot, kBottomSlot, kSlotCount = 4 };

Index slot_size(const Window& block) { return block.empty() ? 0 : 6 * (block.columns() + 3); }

Index most_steps(const Window& block, Index limit) {
  return std::clamp<Index>(block.rows() / 24, 1, limit);
}

}  // namespace

// It had room for five steps.
Index batch_store_size(const Window& block) {
  return most_steps(block, 5) * (1 + kSlotCount * slot_size(block));
}

void close_batch(const Problem& problem, const Window& block, std::span<const Tick> epoch,
                 Index taken, const float* store, const Water& water) {
  const Index most = most_steps(block, 3);
  const auto starts_batch = [&](Index at) {
    return at % most == 0 || at == std::ssize(epoch) || epoch[at - 1].ends_report;
  };
  if (starts_batch(taken)) return;
  Index first = taken;
  Index end = taken;
  while (!starts_batch(first)) --first;
  while (!starts_batch(end)) ++end;
  const Index turns = taken - first;

  for (Index step = 0; step < end - first; ++step) {
    const auto share = static_cast<float>(epoch[first + step].length / problem.cell_size);
    const auto move = [&](Index row, const float* southward, float sign) {
      for (float& depth : std::span(water.depth.at(row, block.left), block.columns())) {
        depth = std::max(0.0F, depth + sign * share * *southward++);
      }
    };
    const auto kept = [&](Slot slot) {
      return store + most + (step * kSlotCount + slot) * slot_size(block) + 2;
    };
    const Index next_band = block.top + static_cast<Index>(store[turns]) - step;
    move(next_band, water.south.at(next_band - 1, block.left), 1);
    if (step < turns) {
      move(block.bottom - 2 * (end - first - step) - 1, kept(kBottomSlot), -1);
    } else {
      move(block.top + 2 * step, kept(kTopSlot), -1);
    }
  }
}

}  // namespace flood::migration::format_1
