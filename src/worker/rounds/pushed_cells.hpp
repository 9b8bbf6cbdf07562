// Cells that a worker reads from others again and again, kept so that a read needs no round trip.
//
// A reader that repeats a read of a pod-mate's cell says so in the next round's tally. For a while
// the owner then puts the cell's value into every tally, and the reader applies that round's
// tallied writes to it. A value counts for that one round, and only if no other write can have come
// in it. So nothing here is saved or agreed on, and whatever is missing is read as usual.
// See journal/default-arrays.md.
#pragma once

#include <map>

#include "worker/rounds/tallied_writes.hpp"

namespace polder::worker {

class PushedCells {
 public:
  struct Cell {
    std::uint64_t offset = 0;  // in the owner's tile
    Rank owner{};
    core::ArrayId array{};
    auto operator<=>(const Cell&) const = default;
  };

  PushedCells(Catalog& catalog, const Shape& shape, Rank self)
      : catalog_(catalog), shape_(shape), self_(self) {}

  // For the reader. `round` is the last of the level that joins it to the owner.
  Bytes find(const Cell& cell, Round round);  // empty if it must be read
  void note_value(const Cell& cell, Round round, Bytes value);

  // Around a round of the pod. No view may be open for the first.
  void contribute(Round round, Collectives& own);
  void take(Round round, const Tally& total, std::span<const TalliedRecords> writes);

 private:
  struct Known {
    Round read{};  // last
    std::optional<Round> wished;
    std::optional<Round> round;  // of the value
    std::string value;
  };

  void take_part(Round round, Bytes part, bool trusts_values);

  Catalog& catalog_;
  const Shape& shape_;
  Rank self_;
  std::map<Cell, Known> known_;
  std::vector<Cell> wishes_;       // for the next round
  std::map<Cell, Round> pushing_;  // this worker's own, and the round of the last wish for each
};

}  // namespace polder::worker
