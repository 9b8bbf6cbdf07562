#include "worker/saves/old_exits.hpp"

#include <fmt/core.h>

#include "model/environment.hpp"
#include "worker/saves/chain_builder.hpp"
#include "worker/saves/control_spaces.hpp"
#include "worker/saves/old_loop_source.hpp"

namespace polder::worker {
namespace {

constexpr std::string_view kMarkOfWholeExits = "whole exits";

// Those loops always run out.
bool is_zarrs(core::Site site) {
  return site.file.ends_with("src/zarr/writer.cpp") || site.file.ends_with("src/zarr/mosaic.cpp") ||
         site.file.ends_with("src/zarr/input.cpp");
}

void refuse(const std::string& loop, std::string_view lack) {
  if (is_set(kAcceptOldSaveVariable)) return;
  throw UsageError(fmt::format(
      "this save is an earlier release's. If the loop at {}, or one before it, was left early, "
      "the save lacks {}. It is kept. If none was, or no result depends on that, as after a plain "
      "`break` on a state, resume with --accept-incomplete-save. Otherwise finish the job with "
      "that release, or first write the loop's outcome into the program",
      loop, lack));
}

}  // namespace

void OldExits::read(const Snapshot& state, std::span<const LoopFrame> frames,
                    const Position& position) {
  const auto mark = state.find(space_id(ControlSpace::kExitsMark));
  release_ = mark == state.end()                              ? Release::kWithoutExits
             : load_string(mark->second) == kMarkOfWholeExits ? Release::kWhole
                                                              : Release::kWithGaps;
  for (const Progress& level : position.levels)
    accounts_.push_back({static_cast<Index>(index(level.superstep))});
  for (bool is_nested = false; const LoopFrame& frame : frames) {
    Account& account = accounts_.at(index(frame.level));
    account.unexplained -= frame.number;
    account.is_nested = is_nested;
    is_nested |= frame.number > 0;
  }
}

void OldExits::mark_as_whole(Snapshot& state, Allocator& allocator) {
  if (mark_.empty()) store_string(mark_, kMarkOfWholeExits, allocator);
  state[space_id(ControlSpace::kExitsMark)] = mark_;
}

// The loops inside finished supersteps have passed an unknown number, which may make up for those
// that an exit has left out. So only an exact count, with no sign of such loops, rules one out.
std::optional<std::string> OldExits::find_exit(Level level, Index count, core::Site site,
                                               LoopStack& loops, bool has_entered) {
  if (!has_entered) {
    Account& account = accounts_.at(index(level));
    account.unexplained -= count;
    if (count < 0 || account.unexplained < 0) return site_text(site);
    if (count > 1 && !is_zarrs(site)) account.finished = site_text(site);
    account.is_nested |= std::ranges::any_of(
        loops.frames(), [](const LoopFrame& frame) { return frame.number > 0; });
    return std::nullopt;
  }
  if (loops.innermost().count != count) return site_text(site);
  if (loops.reentering()) return std::nullopt;
  for (const auto& [unexplained, is_nested, finished] : accounts_) {
    if (finished && (unexplained != 0 || is_nested)) return finished;
  }
  return std::nullopt;
}

void OldExits::check(Level level, Index count, core::Site site, LoopStack& loops,
                     bool has_entered) {
  if (release_ == Release::kWithGaps && loops.in_reprise_with_gap())
    refuse(site_text(site), "the cells that its last superstep saw before wait()");
  if (release_ != Release::kWithoutExits || is_set(kAcceptOldSaveVariable)) return;
  if (const auto where = find_exit(level, count, site, loops, has_entered))
    refuse(*where, "whether by `break` or `return`, and with which values");
  if (has_entered || count == 0 || is_zarrs(site) || site.file.ends_with(".py")) return;
  if (without_jumps_.insert(site_text(site)).second && !source_shows_no_jump(site))
    check_jump(site);
}

// No count shows a jump in a last superstep, nor one that inner loops make up for.
void OldExits::check_jump(core::Site site) const {
  if (release_ == Release::kWithoutExits)
    refuse(site_text(site), "any sign of that, and the loop's source does not rule out a `return`");
}

}  // namespace polder::worker
