#include "core/batch.hpp"

#include <algorithm>
#include <utility>

namespace flood {
namespace {

constexpr Index kMostTasks = 3;
constexpr Index kRowsPerTask = 24;  // in a thinner band, the seams cost more than the cache saves
constexpr Index kLeastBandRows = 8;

// Each task's cuts in the store, with room for a seam in each. Only two cuts between bands are in
// use at a time.
enum Slot { kTopSlot, kBottomSlot, kEvenSlot, kOddSlot, kSlotCount };

Index slot_size(const Window& block) {
  return Seam::store_size(Window{0, 0, kReachBefore, with_halo(block).columns()});
}

// Otherwise the top and bottom edges would read each other.
bool has_bands(const Window& block) { return block.rows() >= 2 * kReachBefore + kReachAfter; }

// An estimate of the work in a region's rows, from a lattice of samples. The wet map would be
// cheaper, but a replay would not find it the same.
class RowWork {
 public:
  RowWork(const Water& water, const Region& region)
      : top_(region.window.top), spacing_(region.window.rows() / kSlices + 1) {
    const Window& window = region.window;
    const Index stride = window.columns() / kSamplesInSlice + 1;
    for (Index row = window.top; row < window.bottom; row += spacing_) {
      Index work = 0;
      const Index first = window.left + kShift * std::ssize(sums_) % stride;
      for (Index column = first; column < window.right; column += stride) {
        if (region.hole.contains(row, column)) continue;
        work += 1 + kWetWork * (*water.depth.at(row, column) > 0);
      }
      sums_.push_back(sums_.back() + work);
    }
  }

  Index total() const { return sums_.back() * spacing_; }

  Index above(Index row) const {
    const Index rows = std::max<Index>(row - top_, 0);
    const Index slice = rows / spacing_;
    if (slice + 1 >= std::ssize(sums_)) return total();
    return sums_[slice] * spacing_ + (sums_[slice + 1] - sums_[slice]) * (rows % spacing_);
  }

 private:
  static constexpr Index kSlices = 32;
  static constexpr Index kSamplesInSlice = 16;
  static constexpr Index kShift = 37;    // columns, from one slice's samples to the next one's
  static constexpr Index kWetWork = 12;  // beyond that of a dry cell

  Index top_;
  Index spacing_;
  std::vector<Index> sums_{0};  // above each slice
};

}  // namespace

Index Batch::most_tasks(const Window& block) {
  return std::clamp<Index>(block.rows() / kRowsPerTask, 1, kMostTasks);
}

Index Batch::store_size(const Window& block) {
  return most_tasks(block) * (1 + kSlotCount * slot_size(block));
}

Batch::Batch(const Window& block, std::vector<Task> tasks, float* store)
    : block_(block),
      tasks_(std::move(tasks)),
      band_tops_(store),
      seams_(store + most_tasks(block)) {}

// A pod waits for its slowest strip in every turn, so all turns should take equally long.
void Batch::cut_bands(const Water& water) const {
  if (size() == 1) return;
  const Index middle = size() / 2;
  const RowWork work(water, tasks_[middle].region & block_);
  Index top = cut(size() - 1, 0) + size();
  for (Index band = 1; band < size(); ++band) {
    const Index last = cut(0, size()) - (size() - band) * kLeastBandRows;
    top = first_where(top + kLeastBandRows, last, [&](Index row) {
      return work.above(row - middle) * size() >= work.total() * band;
    });
    band_tops_[band] = static_cast<float>(top - block_.top);
  }
}

// The row below cut `number`. Cut 0 ends the top edge, and cut size() starts the bottom edge.
Index Batch::cut(Index task, Index number) const {
  if (number == 0) return block_.top + kReachAfter + kReachBefore * task;
  if (number == size()) return block_.bottom - kReachBefore * (size() - task);
  return block_.top + static_cast<Index>(band_tops_[number]) - kReachAfter * task;
}

// Gives a pass its side of cut `number`.
void Batch::join(Pass& pass, Index task, Index number, bool is_upper) const {
  const Slot between_bands = number % 2 == 0 ? kEvenSlot : kOddSlot;
  const Slot slot = number == 0 ? kTopSlot : number == size() ? kBottomSlot : between_bands;
  float* const store = seams_ + (task * kSlotCount + slot) * slot_size(block_);
  const bool upper_is_first = slot == between_bands || (slot == kTopSlot && task == 0);
  const Seam::Use use = upper_is_first == is_upper ? Seam::Use::kKeep : Seam::Use::kBorrow;
  const Index row = cut(task, number);
  const Region region = tasks_[task].region & block_;
  const Window read = with_halo(region.window);
  pass.seams.emplace_back(upper_is_first ? read.rows_between(row - kReachBefore, row)
                                         : read.rows_between(row, row + kReachAfter),
                          store, use);
}

// Part -1 is the top edge, and part size() the bottom edge.
Pass Batch::pass(Index task, Index part) const {
  Pass pass{tasks_[task].tick, block_};
  if (has_bands(block_) && part >= 0) {
    pass.part.top = cut(task, part);
    join(pass, task, part, false);
  }
  if (has_bands(block_) && part < size()) {
    pass.part.bottom = cut(task, part + 1);
    join(pass, task, part + 1, true);
  }
  pass.region = tasks_[task].region & pass.part;
  pass.seams.push_back(tasks_[task].seam);
  return pass;
}

std::vector<Pass> Batch::edges(Index turn) const {
  if (!has_bands(block_)) return {pass(turn, -1)};
  return {pass(turn, -1), pass(turn, size())};
}

std::vector<Pass> Batch::band(Index turn) const {
  std::vector<Pass> passes;
  for (Index task = 0; has_bands(block_) && task < size(); ++task) {
    passes.push_back(pass(task, turn));
    passes.back().leads = task == 0;
  }
  return passes;
}

}  // namespace flood
