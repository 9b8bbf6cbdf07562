#include "cluster/block_owners.hpp"

#include <stdexcept>

namespace flood {

BlockOwners::BlockOwners(const Blocks& blocks, std::span<const Window> boxes)
    : owners_(blocks.count()), pieces_(blocks.count()), blocks_(boxes.size()), ends_(boxes.size()) {
  std::vector<std::size_t> covered(blocks.count());
  for (int rank = 0; rank < std::ssize(boxes); ++rank) {
    for (const Index block : blocks.touching(boxes[rank])) {
      const Window window = blocks.window(block);
      const Window cells = window & boxes[rank];
      covered[block] += cells.size();
      if (!cells.contains((window.top + window.bottom) / 2, (window.left + window.right) / 2)) {
        continue;
      }
      owners_[block] = rank;
      blocks_[rank].push_back(block);
    }
  }
  for (Index block = 0; block < blocks.count(); ++block) {
    if (covered[block] != blocks.window(block).size()) {
      throw std::logic_error("the workers' boxes do not tile the grid");
    }
  }
  for (int rank = 0; rank < std::ssize(boxes); ++rank) {
    for (const Index block : blocks.touching(boxes[rank])) {
      if (owners_[block] == rank) continue;
      const Window cells = blocks.window(block) & boxes[rank];
      pieces_[block].push_back({rank, ends_[owners_[block]], cells});
      ends_[owners_[block]] += static_cast<Index>(cells.size());
    }
  }
}

}  // namespace flood
