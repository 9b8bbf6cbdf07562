#include "worker/saves/old_exits.hpp"

#include <fmt/core.h>

#include "model/environment.hpp"
#include "worker/saves/chain_builder.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::worker {
namespace {

constexpr std::string_view kMarkOfWholeExits = "whole exits";

}  // namespace

void OldExits::read(const Snapshot& state, std::span<const LoopFrame> frames,
                    const Position& position) {
  const auto mark = state.find(space_id(ControlSpace::kExitsMark));
  release_ = mark == state.end()                              ? Release::kWithoutExits
             : load_string(mark->second) == kMarkOfWholeExits ? Release::kWhole
                                                              : Release::kWithGaps;
  for (const Progress& level : position.levels)
    unexplained_.push_back(static_cast<Index>(index(level.superstep)));
  for (const LoopFrame& frame : frames) unexplained_.at(index(frame.level)) -= frame.number;
}

void OldExits::mark_as_whole(Snapshot& state, Allocator& allocator) {
  if (mark_.empty()) store_string(mark_, kMarkOfWholeExits, allocator);
  state[space_id(ControlSpace::kExitsMark)] = mark_;
}

// The loops inside finished supersteps have passed an unknown number more, so this can miss one.
bool OldExits::shows_an_exit(Level level, Index count, LoopStack& loops, bool has_entered) {
  if (has_entered) return loops.innermost().count != count;
  return count < 0 || (unexplained_.at(index(level)) -= count) < 0;
}

void OldExits::check(Level level, Index count, core::Site site, LoopStack& loops,
                     bool has_entered) {
  const bool lacks_it = release_ == Release::kWithoutExits
                            ? shows_an_exit(level, count, loops, has_entered)
                            : release_ == Release::kWithGaps && loops.in_reprise_with_gap();
  if (!lacks_it || is_set(kAcceptOldSaveVariable)) return;
  throw UsageError(fmt::format(
      "this save is an earlier release's. The loop at {}, or one before it, was left early, and "
      "the "
      "save lacks {}. It is kept. If no result depends on that, as after a plain `break` on a "
      "state, resume with --accept-incomplete-save. Otherwise finish the job with that release, or "
      "first write the loop's outcome into the program",
      site_text(site),
      release_ == Release::kWithoutExits ? "whether by `break` or `return`, and with which values"
                                         : "the cells that its last superstep saw before wait()"));
}

}  // namespace polder::worker
