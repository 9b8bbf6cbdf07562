// Picks the moments at which `polder check` kills a worker of one pod.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>

namespace polder {

// A variable that a loop changes is lost by a rollback to a save in or after that loop. So one
// follows the first save in each loop, in each doubling of its supersteps, and on each way from it
// into another loop, and the job's last save. Others come at uneven gaps, which cannot fall in step
// with the program's loops, and which lead to replays.
class RollbackPicker {
 public:
  struct Kill {
    std::uint64_t once_saved = 0;  // the ordinal of a save that must count first
  };

  // Of a worker's part of a round.
  struct Doing {
    std::string claim;
    std::uint64_t loop_mark = 0;
  };

  // `gap` is the mean, in ordinals of positions.
  RollbackPicker(std::uint64_t gap, std::size_t workers, std::uint64_t last_save);

  // The code after the job's last loop writes its results, so it should run only once. Workers
  // stand still after their last save, and are killed there. This is its ordinal, or 0 once that is
  // done.
  std::uint64_t last_save() const { return last_save_; }

  // `doing` is that of the round before the save.
  std::optional<Kill> note_save(std::uint64_t ordinal, const Doing& doing);
  // Takes each worker's part of a round, and picks only the last. The others then stand at the
  // boundary too, so none is cut off in work of which the first run observed that it was done.
  std::optional<Kill> kills_at(std::uint64_t ordinal, const Doing& doing);

 private:
  struct Place {
    std::string loop;
    int width = 0;  // of the superstep's number

    explicit Place(const Doing& doing);
  };

  std::uint64_t next_gap() { return gap_ / 2 + 1 + random_() % gap_; }
  void start_over(std::uint64_t ordinal);
  std::optional<Kill> pick(std::uint64_t ordinal, const Doing& doing);

  std::uint64_t gap_;
  std::size_t workers_;
  std::uint64_t last_save_;
  std::mt19937_64 random_;
  std::uint64_t due_;
  std::map<std::uint64_t, std::size_t> savers_;          // by ordinal, until all have saved
  std::map<std::uint64_t, std::size_t> senders_;         // likewise
  std::optional<std::pair<std::uint64_t, Place>> save_;  // if no round has followed it
  std::set<std::pair<std::string, int>> tried_widths_;
  std::set<std::pair<std::string, std::string>> tried_ways_;
};

}  // namespace polder
