#pragma once

#include "core/results.hpp"

namespace flood {

// Who compresses each block of the results: the rank that holds its middle.
class BlockOwners {
 public:
  // Cells of a block that another rank holds. The owner has its pieces end to end, in order of
  // their holders and then of their blocks.
  struct Piece {
    int holder;
    Index start;
    Window cells;
  };

  BlockOwners(const Blocks& blocks, std::span<const Window> boxes);

  int owner(Index block) const { return owners_[block]; }
  const std::vector<Index>& blocks_of(int rank) const { return blocks_[rank]; }
  const std::vector<Piece>& pieces_for(Index block) const { return pieces_[block]; }
  std::size_t cells_of_pieces(int owner) const { return ends_[owner]; }

 private:
  std::vector<int> owners_;
  std::vector<std::vector<Piece>> pieces_;
  std::vector<std::vector<Index>> blocks_;
  std::vector<Index> ends_;  // of the pieces, by owner
};

}  // namespace flood
