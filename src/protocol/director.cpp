#include "protocol/director.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/pod_tree.hpp"

namespace polder {
namespace {

// A job save costs about three lines, and may take half a percent of the run.
constexpr int kJobSaveSpacing = 600;
constexpr Duration kShortestJobSaveGap = 5s;
// This leaves a minute to reach the line and write it, before the last job save is three minutes
// old.
constexpr Duration kLongestJobSaveGap = 120s;
constexpr Duration kLongestStartUp = 30s;

}  // namespace

Director::Director(Context& context, const Board& board)
    : context_(context),
      board_(board),
      directions_(context.directions),
      // A position waits for a heartbeat at each level of the leaders' tree.
      aim_((3 + tree_height(context.settings.shape)) * kHeartbeat),
      named_(context.now),
      stored_(context.now),
      storing_since_(context.now) {
  // A successor cannot tell how old the job save is. If each waited afresh, none might ever come.
  if (context.roster->view(Pod{0}).number > ViewNumber{}) stored_ -= kLongestJobSaveGap;
}

bool Director::all_pods(const auto& predicate) const {
  return std::ranges::all_of(board_.summaries(), predicate, &Summary::standing);
}

// Only the disks need a line of a pod whose base is past it.
bool Director::was_missed(Superstep line) const {
  const bool is_for_disks = context_.is_for_disks({kJobLevel, line});
  return !all_pods([&](const Summary::Standing& pod) {
    return !pod.missed.contains(line) ||
           (pod.base.position[kJobLevel].superstep >= line && !is_for_disks);
  });
}

void Director::think() {
  const auto by_job_progress = [](const Summary& pod) {
    const Progress& progress = pod.spread.fastest[kJobLevel];
    return std::pair(progress.sent, progress.superstep);
  };
  const Summary& leading = *std::ranges::max_element(board_.summaries(), {}, by_job_progress);
  aim_.observe(context_.now, Position{{leading.spread.fastest[kJobLevel]}});

  // A line right after the first superstep would find no memory warmed for it, and save little.
  const Save& origin = context_.directory.origin(leading.pod);
  if (leading.spread.slowest == origin.position && context_.now - stored_ < kLongestStartUp) {
    named_ = context_.now;
  }

  if (context_.settings.protect) {
    commit_lines();
    announce_line();
    complete_job_save();
    announce_job_save();
    name_line();
  }
  stop_if_asked();
  if (all_pods([](const Summary::Standing& pod) { return pod.condition.done; }) &&
      directions_.printed >= leading.spread.fastest[kJobLevel].sent) {
    context_.conclude(Outcome::kFinished, "");
  }
}

// The pod has changed its view since, and may have lost a line with the machines that left.
bool Director::is_outdated(const Summary& pod) const {
  const Roster& roster = *context_.roster;
  return roster.has(pod.pod) && roster.view(pod.pod).number > pod.edition.first;
}

// A pod whose base is already past a line needs nothing from before it, so it agrees to that line.
void Director::commit_lines() {
  const auto commit = [&](const Save& save) {
    const Progress& progress = save.position[kJobLevel];
    if (progress.superstep <= directions_.committed || progress.passed > directions_.printed)
      return;
    const auto has_it = [&](const Summary& pod) {
      return !is_outdated(pod) &&
             std::ranges::count(pod.standing.lines, progress.superstep, job_superstep) > 0;
    };
    const auto agrees = [&](const Summary& pod) {
      return job_superstep(pod.standing.base) >= progress.superstep || has_it(pod);
    };
    if (std::ranges::all_of(board_.summaries(), agrees)) directions_.committed = progress.superstep;
    if (std::ranges::all_of(board_.summaries(), has_it)) directions_.shared = progress.superstep;
  };
  for (const Summary& pod : board_.summaries()) {
    std::ranges::for_each(pod.standing.lines, commit);
    // No pod takes a line again once its base is past it, so that base must stand in for it.
    const Save& base = pod.standing.base;
    const auto lost = pod.standing.missed.upper_bound(directions_.committed);
    if (lost != pod.standing.missed.end() && *lost <= base.position[kJobLevel].superstep) {
      commit(base);
    }
  }
}

// A commit may die with this root, or with a leader, and then pods start from before the line.
void Director::announce_line() {
  Superstep line = directions_.committed;
  for (const Summary& pod : board_.summaries()) {
    line = std::min(line, pod.standing.saved[kJobLevel].superstep);
  }
  directions_.saved = std::max(directions_.saved, line);
}

void Director::complete_job_save() {
  const Superstep line = directions_.storing;
  // What a pod stored in an earlier view may be on other disks than it should be on now.
  const auto has_stored = [&](const Summary& pod) {
    const Condition& condition = pod.standing.condition;
    return condition.stored == line && condition.placement == context_.roster->placement(pod.pod);
  };
  if (context_.directory.knows_all() && line > directions_.job_save && line <= directions_.saved &&
      std::ranges::all_of(board_.summaries(), has_stored)) {
    directions_.job_save = line;
    stored_ = storing_since_;
  }
  if (context_.save_interval(kJobLevel) > 0 && (line == directions_.job_save || was_missed(line))) {
    directions_.storing = std::max(line, directions_.committed);
  }
}

// Any of these disks then keeps a resume from starting anew, whatever files it finds.
void Director::announce_job_save() {
  Superstep line = directions_.job_save;
  for (const Summary& pod : board_.summaries()) {
    line = std::min(line, pod.standing.condition.recorded);
  }
  if (line <= directions_.recorded) return;
  directions_.recorded = line;
  context_.emit(effect::Note{"job_save",
                             fmt::format("superstep {} is on disks", index(line)),
                             std::nullopt,
                             {{"superstep", index(line)}}});
}

bool Director::is_job_save_due() const {
  if (directions_.storing > directions_.job_save) return was_missed(directions_.storing);
  const Duration spacing = std::clamp<Duration>(kJobSaveSpacing * board_.save_cost(),
                                                kShortestJobSaveGap, kLongestJobSaveGap);
  return stop_after_ || context_.now - stored_ >= spacing;
}

bool Director::is_line_due() const {
  if (context_.save_interval(kJobLevel) > 0) return was_missed(directions_.storing);
  // Pods that save at fixed intervals need lines only for the disks.
  if (!context_.settings.save_every.empty()) return is_job_save_due();
  const bool are_disks_behind =
      directions_.storing <= directions_.job_save && context_.now - stored_ >= kLongestJobSaveGap;
  return all_pods([&](const Summary::Standing& pod) { return pod.has_room(directions_); }) &&
         (are_disks_behind || context_.now - named_ >= board_.save_interval());
}

void Director::name_line() {
  if (stop_after_ && directions_.job_save >= *stop_after_) return;  // only its records are due
  const bool fixed = context_.save_interval(kJobLevel) > 0;
  const bool hurry = stop_after_ || !all_pods([](const Summary::Standing& pod) {
                       return !pod.wants_line && !pod.condition.pressed;
                     });
  const Superstep named = directions_.next_line.superstep;
  // The job stands still for a full log, so the very next superstep cannot be missed for long.
  const bool full = board_.is_any_log_full();
  const auto aim = [&] {
    return (full ? aim_.next(kJobLevel) : aim_.ahead(kJobLevel, hurry)).superstep;
  };
  if (named <= directions_.committed) {
    aim_.note_hit();
    const bool storing = directions_.storing > directions_.job_save;
    if (stop_after_ && storing && !was_missed(directions_.storing) && !full) return;
    if (!is_line_due() && !hurry) return;
  } else if (was_missed(named)) {
    if (!full) aim_.note_miss();
  } else if (!hurry || (hurried_ && !full) || aim() >= named ||
             !all_pods([](const Summary::Standing& pod) { return !pod.recovering; })) {
    return;  // a line is brought forward only on fresh news of every pod
  }

  const Superstep line = std::max(aim(), directions_.committed + 1);
  directions_.next_line = {directions_.next_line.serial + 1, line};
  if (!fixed && is_job_save_due()) {
    directions_.storing = std::max(directions_.storing, line);
    storing_since_ = context_.now;
  }
  named_ = context_.now;
  hurried_ = hurry;
}

void Director::stop_if_asked() {
  if (!directions_.stopping) return;
  if (!stop_after_) stop_after_ = board_.own().spread.slowest[kJobLevel].superstep + 1;
  if (!context_.settings.protect || directions_.recorded >= *stop_after_) {
    context_.conclude_as_asked();
  }
}

}  // namespace polder
