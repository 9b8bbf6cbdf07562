#pragma once

#include <span>
#include <vector>

#include "core/seam.hpp"
#include "plan/territory.hpp"

namespace flood {

// Where one block keeps the old values of the seams (see Territory::seam) in a flat store. A step
// that is taken ahead keeps them, and the rest of it borrows them as it catches up.
class Seams {
 public:
  Seams(const Territory& territory, const Window& block, Index steps_ahead);

  // The size() of each block's store, far quicker than one by one. Blocks span the pod's columns.
  static std::vector<Index> sizes(const Territory& territory, std::span<const Window> blocks,
                                  Index steps_ahead);

  // The part of the store that one step uses.
  Index begin(Index step) const { return begins_[step]; }
  Index end(Index step) const { return begins_[step + 1]; }
  Index size() const { return begins_.back(); }

  Region cells(Index step) const { return territory_.seam(step) & with_halo(block_); }

 private:
  Territory territory_;
  Window block_;
  std::vector<Index> begins_{0};
};

}  // namespace flood
