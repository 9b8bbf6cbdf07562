// Picks the moments at which `polder check` kills a worker of one pod.
#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <set>
#include <string>

namespace polder {

// A variable that a loop changes is lost by a rollback to a save in or after that loop. So one
// follows the first save in each loop, and in each doubling of its supersteps. Others come at
// uneven gaps, which cannot fall in step with the program's loops, and which lead to replays.
class RollbackPicker {
 public:
  // `gap` is the mean, in ordinals of positions.
  RollbackPicker(std::uint64_t gap, std::size_t workers);

  // `doing` is the claim of the round before the save.
  void note_save(std::uint64_t ordinal, const std::string& doing);
  // Takes each worker's part of a round, and picks only the last. The others then stand at the
  // boundary too, so none is cut off in work of which the first run observed that it was done.
  bool kills_at(std::uint64_t ordinal);

 private:
  std::uint64_t next_gap() { return gap_ / 2 + 1 + random_() % gap_; }

  std::uint64_t gap_;
  std::size_t workers_;
  std::mt19937_64 random_;
  std::uint64_t due_;
  std::map<std::uint64_t, std::size_t> savers_;   // by ordinal, until all have saved
  std::map<std::uint64_t, std::size_t> senders_;  // likewise
  std::set<std::pair<std::string, int>> tried_;   // a loop, and the width of a superstep's number
};

}  // namespace polder
