#pragma once

#include "core/results.hpp"

namespace flood {

// Who compresses each block of the results: the rank that holds its middle.
class BlockOwners {
 public:
  // Cells of a block that another rank holds. A rank lays its pieces end to end.
  struct Piece {
    int rank;
    Index start;
    Window cells;
  };

  BlockOwners(const Blocks& blocks, std::span<const Window> boxes);

  int owner(Index block) const { return owners_[block]; }
  const std::vector<Index>& blocks_of(int rank) const { return blocks_[rank]; }
  const std::vector<Piece>& pieces_for(Index block) const { return wanted_[block]; }
  const std::vector<Piece>& pieces_of(int rank) const { return held_[rank]; }

 private:
  std::vector<int> owners_;
  std::vector<std::vector<Piece>> wanted_;
  std::vector<std::vector<Index>> blocks_;
  std::vector<std::vector<Piece>> held_;
};

}  // namespace flood
