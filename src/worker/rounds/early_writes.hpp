// What the inner rounds of an outer arrive() have landed in this worker's tiles. Inner loops and
// other workers must see it from then on. The views of that superstep must not, or they would show
// other values than in a shape of one level, where nothing lands before wait().
#pragma once

#include <ranges>
#include <utility>

#include "worker/arrays/tile.hpp"

namespace polder::worker {

class EarlyWrites {
 public:
  void land(Tile& tile, Operation operation, const Tile::Write& write) {
    entries_.push_back({&tile, operation, write.offset, write.values.size(), bytes_.size()});
    bytes_ += chars_in({tile.newest() + write.offset, write.values.size()});
    bytes_ += chars_in(write.values);
    tile.apply(operation, write);
  }

  // Until settle(), the tiles are as if nothing had landed.
  void take_back() {
    if (entries_.empty() || std::exchange(is_taken_back_, true)) return;
    for (const Entry& entry : std::views::reverse(entries_)) {
      entry.tile->apply(Operation::kPut, {entry.offset, bytes_at(entry.at, entry)});
    }
  }

  // After the views' changes are committed.
  void settle() {
    if (std::exchange(is_taken_back_, false)) {
      for (const Entry& entry : entries_) {
        entry.tile->apply(entry.operation, {entry.offset, bytes_at(entry.at + entry.size, entry)});
      }
    }
    entries_.clear();
    bytes_.clear();
  }

 private:
  struct Entry {
    Tile* tile = nullptr;
    Operation operation{};
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::size_t at = 0;  // in `bytes_`: what the cells held, and then the values
  };

  Bytes bytes_at(std::size_t at, const Entry& entry) const {
    return bytes_in(bytes_).subspan(at, entry.size);
  }

  std::vector<Entry> entries_;
  std::string bytes_;
  bool is_taken_back_ = false;
};

}  // namespace polder::worker
