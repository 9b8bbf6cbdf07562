// Refuses a save of an earlier release that lacks what a loop was left with, unless the user has
// accepted that. 0.1.0 and 0.2.0 kept nothing of a superstep that left its loop, so a `break` and a
// `return` gave the same bytes. 0.3.0 dropped the views of such supersteps beyond 128 MiB.
#pragma once

#include <set>

#include "model/position.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

class OldExits {
 public:
  // Of the save that the worker starts from.
  void read(const Snapshot& state, std::span<const LoopFrame> frames, const Position& position);
  bool is_of_earlier_release() const { return release_ != Release::kWhole; }
  void mark_as_whole(Snapshot& state, Allocator& allocator);  // a new save

  // For each loop on the way back in, right after `loops` has opened it. Throws UsageError.
  void check(Level level, Index count, core::Site site, LoopStack& loops, bool has_entered);

  // A binding reads its own loops: this one has finished, and could have been left by a jump.
  void check_jump(core::Site site) const;

 private:
  enum class Release : std::uint8_t { kWithoutExits, kWithGaps, kWhole };

  // The site of a loop that may have been left before its last superstep, once that is known.
  std::optional<std::string> find_exit(Level level, Index count, core::Site site, LoopStack& loops,
                                       bool has_entered);

  struct Account {
    Index unexplained = 0;                // supersteps that no loop met so far accounts for
    bool is_nested = false;               // a loop lies in a later superstep of another
    std::optional<std::string> finished;  // the site of the last loop that could have been left
  };

  Release release_ = Release::kWhole;
  std::vector<Account> accounts_;        // by level
  std::set<std::string> without_jumps_;  // sites
  Chain mark_;
};

}  // namespace polder::worker
