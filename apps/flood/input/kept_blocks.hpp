#pragma once

#include <vector>

#include "core/window.hpp"

namespace flood {

// Decoded blocks of one raster. A box that moves asks for thin strips, each of which would cost
// whole blocks again (journal/flood-edges.md). All rasters share one budget, and the blocks that
// were used longest ago go first. Any thread may call it.
class KeptBlocks {
 public:
  KeptBlocks() = default;
  KeptBlocks(const KeptBlocks&) = delete;
  KeptBlocks& operator=(const KeptBlocks&) = delete;
  ~KeptBlocks();

  void keep(const Window& block, std::vector<double> values) const;

  // Sets the cells that `to` has of that block. False if it is not kept.
  bool copy(const Window& block, const Plane<double>& to) const;
};

}  // namespace flood
