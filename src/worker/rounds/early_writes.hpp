// What the inner rounds of an outer boundary have landed in this worker's tiles, which two things
// may need to take back.
//
// After an arrive(), inner loops and other workers must see it. The views of that superstep must
// not, or they would show other values than in a shape of one level, where nothing lands before
// wait(). And where writes of several levels meet in one cell, they must land in order of rank, as
// they do in that shape.
#pragma once

#include "worker/arrays/shared_array.hpp"
#include "worker/rounds/parcels.hpp"

namespace polder::worker {

// A write's place in the order of a boundary.
struct WriteTurn {
  bool is_late = false;  // it was made after arrive()
  Rank writer{};
  auto operator<=>(const WriteTurn&) const = default;
};

class EarlyWrites {
 public:
  struct Entry {
    SharedArray* array = nullptr;
    Operation operation{};
    std::optional<WriteTurn> turn;  // if it has one, outer rounds may come before it
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::size_t at = 0;        // in `bytes_`: what the cells held, and then the values
    Tile::RecordLayout cells;  // if both are lists of cells, and not a span

    bool is_list() const { return cells.value_at > 0; }
  };

  void land(SharedArray& array, Operation operation, const Tile::Write& write,
            std::optional<WriteTurn> turn);

  // Only for a boundary without open views or frozen tiles.
  void land_cells(SharedArray& array, Operation operation, Bytes records, Tile::RecordLayout layout,
                  WriteTurn turn);

  void take_back();  // until settle(), the tiles are as if nothing had landed
  void settle();     // after the views' changes are committed. It keeps only what has a turn
  void clear();      // after that

  // These take back only what has a turn. The first hands it out, in order, to be landed again.
  std::vector<Entry> withdraw();
  void withdraw_from(FrozenTiles& frozen) const;
  Bytes values_of(const Entry& entry) const;  // good until the next land()

 private:
  Bytes old_values_of(const Entry& entry) const;

  std::vector<Entry> entries_;
  std::string bytes_;
  bool is_taken_back_ = false;
};

}  // namespace polder::worker
