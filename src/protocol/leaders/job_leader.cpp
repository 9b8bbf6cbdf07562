#include "protocol/leaders/job_leader.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/leaders/pod_tree.hpp"
#include "protocol/lifecycle/going_back.hpp"

namespace polder {
namespace {

// A job save costs about three lines, and may take half a percent of the run.
constexpr int kJobSaveSpacing = 600;
// A job whose log is full waits for the disks, which may take a twentieth of the run.
constexpr int kStandstillSpacing = 20;
constexpr Duration kShortestJobSaveGap = 5s;
// This leaves a minute to reach the line and write it, before the last job save is three minutes
// old.
constexpr Duration kLongestJobSaveGap = 120s;
constexpr Duration kLongestStartUp = 30s;
// A machine that is being drained may be switched off long before the job superstep ends.
constexpr Duration kLongestStopForADrain = 10s;
// A line is aimed less far ahead than this, unless lines have been missed.
constexpr Duration kTimeToReachALine = 1s;
constexpr std::uint64_t kLineIsNear = 2;  // supersteps

}  // namespace

JobLeader::JobLeader(Context& context, const PodSummaries& pod_summaries)
    : context_(context),
      pod_summaries_(pod_summaries),
      decisions_(context.decisions),
      // A position waits for a heartbeat at each level of the leaders' tree.
      save_point_picker_((3 + tree_height(context.settings.shape) *
                                  beats_between_bulletins(context.roster->view(Pod{0}), false)) *
                         kHeartbeat),
      named_(context.now),
      stored_(context.now),
      storing_since_(context.now) {
  // A successor cannot tell how old the job save is. If each waited afresh, none might ever come.
  if (context.roster->view(Pod{0}).number > ViewNumber{}) stored_ -= kLongestJobSaveGap;
}

bool JobLeader::all_pods(const auto& predicate) const {
  return std::ranges::all_of(pod_summaries_.summaries(), predicate, &Summary::standing);
}

// Only the disks need a line of a pod whose base is past it.
bool JobLeader::was_missed(Superstep line) const {
  const bool is_for_disks = context_.is_for_disks({kJobLevel, line});
  return !all_pods([&](const Summary::Standing& pod) {
    return !pod.missed.contains(line) ||
           (pod.base.position[kJobLevel].superstep >= line && !is_for_disks);
  });
}

void JobLeader::think(const Progress& own) {
  voter_watch_.think();
  if (is_outvoted()) return;
  // Word of the missing note has come with the first summary from beyond its change.
  const auto has_replayed = [](const Summary& pod) { return pod.edition.first > ViewNumber{}; };
  if (decisions_.lacks_notes && (context_.plan->resumes_a_halt ||
                                 std::ranges::any_of(pod_summaries_.summaries(), has_replayed)))
    return go_back(context_,
                   {"a replay would lack notes on files, which could not be written", true});
  const auto by_job_progress = [](const Summary& pod) {
    const Progress& progress = pod.spread.fastest[kJobLevel];
    return std::pair(progress.sent, progress.superstep);
  };
  const Summary& leading =
      *std::ranges::max_element(pod_summaries_.summaries(), {}, by_job_progress);
  save_point_picker_.observe(context_.now, Position{{leading.spread.fastest[kJobLevel]}});

  // A line right after the first superstep would find no memory warmed for it, and save little.
  const Save& origin = context_.directory.origin(leading.pod);
  if (leading.spread.slowest == origin.position && context_.now - stored_ < kLongestStartUp) {
    named_ = context_.now;
  }

  if (context_.settings.protect) {
    mark_what_is_redone();
    commit_lines();
    announce_line();
    renew_voters();
    complete_job_save();
    announce_job_save();
    check_origin();
    name_line(own);
  }
  stop_if_asked(own);
  if (all_pods([](const Summary::Standing& pod) { return pod.condition.done; }) &&
      decisions_.printed >= leading.spread.fastest[kJobLevel].sent) {
    context_.conclude_finished();
  }
}

// Rounds that an earlier run has printed move no mark of the output.
void JobLeader::mark_what_is_redone() {
  Round passed = context_.plan->printed;
  if (decisions_.redone >= passed) return;
  for (const Summary& pod : pod_summaries_.summaries())
    passed = std::min(passed, pod.spread.slowest[kJobLevel].passed);
  decisions_.redone = std::max(decisions_.redone, passed);
}

// A pod whose base is already past a line needs nothing from before it, so it agrees to that line.
void JobLeader::commit_lines() {
  const auto commit = [&](const Save& save) {
    const Progress& progress = save.position[kJobLevel];
    if (progress.superstep <= decisions_.committed || progress.passed > decisions_.printed) return;
    const auto has_it = [&](const Summary& pod) {
      return !pod_summaries_.is_outdated(pod) &&
             std::ranges::count(pod.standing.lines, progress.superstep, job_superstep) > 0;
    };
    const auto agrees = [&](const Summary& pod) {
      return job_superstep(pod.standing.base) >= progress.superstep || has_it(pod);
    };
    if (std::ranges::all_of(pod_summaries_.summaries(), agrees))
      decisions_.committed = progress.superstep;
    if (std::ranges::all_of(pod_summaries_.summaries(), has_it))
      decisions_.shared = progress.superstep;
  };
  for (const Summary& pod : pod_summaries_.summaries()) {
    std::ranges::for_each(pod.standing.lines, commit);
    // No pod takes a line again once its base is past it, so that base must stand in for it.
    const Save& base = pod.standing.base;
    const auto lost = pod.standing.missed.upper_bound(decisions_.committed);
    if (lost != pod.standing.missed.end() && *lost <= base.position[kJobLevel].superstep) {
      commit(base);
    }
  }
}

void JobLeader::announce_line() {
  Superstep line = decisions_.committed;
  for (const Summary& pod : pod_summaries_.summaries()) {
    line = std::min(line, job_superstep(pod.standing.base));
  }
  // The resume after a stop starts from its job save, so no later line may be announced.
  if (stop_after_ && decisions_.storing >= *stop_after_ && !was_missed(decisions_.storing))
    line = std::min(line, decisions_.storing);
  decisions_.saved = std::max(decisions_.saved, line);
}

void JobLeader::renew_voters() {
  const auto has_recorded = [&](const Summary& pod) {
    return pod.edition.first == context_.roster->view(pod.pod).number &&
           pod.standing.condition.voters == decisions_.voters.edition;
  };
  if (!context_.directory.knows_all()) return;
  const std::size_t pods = context_.seating.pods().count;
  Voters next = next_voters(decisions_.voters, *context_.roster, context_.plan->run, pods);
  if (next == decisions_.voters) {
    for (const Pod pod : voting_pods(pods))
      decisions_.followed[pod] =
          std::max(decisions_.followed[pod], context_.roster->view(pod).number);
  } else if (std::ranges::all_of(pod_summaries_.summaries(), has_recorded) &&
             voter_watch_.may_drop_the_former()) {
    decisions_.voters = std::move(next);
  }
}

bool JobLeader::fits_every_resume(Superstep line) const {
  return line > context_.plan->superstep || !context_.plan->resumes_a_halt;
}

void JobLeader::complete_job_save() {
  const Superstep line = decisions_.storing;
  // What a pod stored in an earlier view may be on other disks than it should be on now.
  const auto has_stored = [&](const Summary& pod) {
    const Condition& condition = pod.standing.condition;
    return condition.stored == line && condition.placement == context_.roster->placement(pod.pod);
  };
  if (context_.directory.knows_all() && line > decisions_.secured && fits_every_resume(line) &&
      decisions_.voters.are_confirmed() && line <= decisions_.saved &&
      std::ranges::all_of(pod_summaries_.summaries(), has_stored)) {
    if (line > decisions_.job_save) stored_ = storing_since_;
    decisions_.job_save = decisions_.secured = line;
  }
  if (context_.save_interval(kJobLevel) > 0 && !has_saved_for_the_stop() &&
      (line == decisions_.job_save || was_missed(line))) {
    decisions_.storing = std::max(line, decisions_.committed);
  }
}

// Any of these disks then keeps a resume from starting anew, whatever files it finds.
void JobLeader::announce_job_save() {
  Superstep line = decisions_.secured;
  for (const Summary& pod : pod_summaries_.summaries()) {
    line = std::min(line, pod.standing.condition.recorded);
  }
  if (line <= decisions_.recorded) return;
  decisions_.recorded = line;
  context_.emit(effect::Note{"job_save",
                             fmt::format("superstep {} is on disks", index(line)),
                             std::nullopt,
                             {{"superstep", index(line)}}});
}

void JobLeader::check_origin() {
  decisions_.is_origin_placed =
      decisions_.is_origin_placed || context_.plan->superstep == Superstep{} ||
      decisions_.job_save > context_.plan->superstep || all_pods([](const Summary::Standing& pod) {
        return !pod.recovering && pod.condition.files_whole;
      });
}

// The job save cannot be repaired, or a halt wrote it. Only a new one protects the job.
bool JobLeader::lacks_a_file() const {
  const Superstep line = decisions_.job_save;
  return line > Superstep{} && decisions_.storing <= line &&
         (!fits_every_resume(line) ||
          !all_pods([&](const Summary::Standing& pod) { return pod.condition.unfound != line; }));
}

bool JobLeader::is_job_save_late() const {
  return context_.now + 2 * line_took_ - stored_ >= kLongestJobSaveGap;
}

// Where some pods are far ahead, lines are long on their way. If this one is not for the disks, the
// next can be named only after it.
bool JobLeader::are_disks_behind() const {
  return decisions_.storing <= decisions_.job_save && is_job_save_late();
}

bool JobLeader::is_job_save_due() const {
  if (decisions_.storing > decisions_.job_save) return was_missed(decisions_.storing);
  Duration spacing = std::max({kJobSaveSpacing * pod_summaries_.save_cost(),
                               kStandstillSpacing * stood_still_, kShortestJobSaveGap});
  // In such a job only a job save bounds what a crash costs.
  if (has_ever_gone_back(*context_.plan))
    spacing = std::min(spacing, pod_summaries_.save_interval());
  return stop_after_ || lacks_a_file() || are_disks_behind() || context_.now - stored_ >= spacing;
}

bool JobLeader::is_line_due() const {
  if (context_.save_interval(kJobLevel) > 0) return was_missed(decisions_.storing);
  // Pods that save at fixed intervals need lines only for the disks.
  if (!context_.settings.save_every.empty()) return is_job_save_due();
  return all_pods([&](const Summary::Standing& pod) { return pod.has_room(decisions_); }) &&
         (are_disks_behind() || context_.now - named_ >= pod_summaries_.save_interval());
}

// As when supersteps have slowed down since it was aimed. The wait doubles, since news that travels
// slowly needs a line that is far ahead.
bool JobLeader::is_line_out_of_reach() const {
  return context_.now - named_ > kTimeToReachALine * (1 << std::min(overdue_, 10)) &&
         save_point_picker_.next(kJobLevel).superstep + kLineIsNear <
             decisions_.next_line.superstep;
}

void JobLeader::name_line(const Progress& own) {
  if (has_saved_for_the_stop()) return;
  const bool fixed = context_.save_interval(kJobLevel) > 0;
  // A pod that has yet to trim its logs to the last line would otherwise get a second at once.
  const auto wants_line = [floor = pod_summaries_.floor(kJobLevel)](const Summary& pod) {
    const Condition& logs = pod.standing.condition;
    return pod.standing.wants_line || logs.full || (logs.pressed && pod.floors.front() >= floor);
  };
  const Superstep named = decisions_.next_line.superstep;
  if (named > decisions_.committed) line_took_ = context_.now - named_;
  // No other line is named meanwhile, so the disks cannot wait for the next.
  const bool is_far = !fixed && named > decisions_.committed && line_took_ > kShortestJobSaveGap &&
                      save_point_picker_.next(kJobLevel).superstep <= named;
  if (is_far && decisions_.storing <= decisions_.job_save && is_job_save_due()) store_next_line();
  const bool hurry = stop_after_ || lacks_a_file() || (is_far && is_job_save_late()) ||
                     std::ranges::any_of(pod_summaries_.summaries(), wants_line);
  // The job stands still for a full log, so the very next superstep cannot be missed for long.
  const bool full = pod_summaries_.is_any_log_full();
  const auto aim = [&] {
    return (full ? save_point_picker_.next(kJobLevel) : save_point_picker_.ahead(kJobLevel, hurry))
        .superstep;
  };
  // Without it, no line is brought forward.
  const bool has_fresh_news =
      all_pods([](const Summary::Standing& pod) { return !pod.recovering; });
  if (named <= decisions_.committed) {
    save_point_picker_.note_hit();
    overdue_ = 0;
    if (decisions_.saved < named) return;  // some pod still has the save before
    const bool storing = decisions_.storing > decisions_.job_save;
    if (storing && !was_missed(decisions_.storing)) {
      if (stop_after_ && (fixed ? named >= *stop_after_ : !full)) return;
      // For a full log, line upon line would lie in memory beside the one that is being written.
      if (full && !fixed && decisions_.storing <= decisions_.committed) {
        stood_still_ = context_.now - storing_since_;
        return;
      }
    }
    if (!is_line_due() && !hurry) return;
  } else if (was_missed(named)) {
    if (!full) save_point_picker_.note_miss();
  } else if (has_fresh_news && is_line_out_of_reach()) {
    save_point_picker_.note_hit();
    if (aim() >= named) return;
    ++overdue_;
  } else if (!has_fresh_news || !hurry || (hurried_ && !full) || aim() >= named) {
    return;
  }

  const Superstep line = std::max(aim(), decisions_.committed + 1);
  decisions_.next_line = {decisions_.next_line.serial + 1, line};
  if (line < named) bring_forward(line, own);
  if (!fixed && is_job_save_due()) store_next_line();
  named_ = context_.now;
  hurried_ = hurry;
}

void JobLeader::store_next_line() {
  decisions_.storing = std::max(decisions_.storing, decisions_.next_line.superstep);
  storing_since_ = context_.now;
  stood_still_ = {};
}

// The job save and the stop, if they were to be at a later line.
void JobLeader::bring_forward(Superstep line, const Progress& own) {
  if (decisions_.storing > line) {
    decisions_.storing = line;
    ++decisions_.recalls;
  }
  if (stop_after_ && !context_.has_been_beyond(own.sent))
    stop_after_ = std::min(*stop_after_, std::max(line, own.superstep + 1));
}

// Only its records are due then. A later save would be left half written.
bool JobLeader::has_saved_for_the_stop() const {
  return stop_after_ && decisions_.job_save >= *stop_after_;
}

// A pod that has rolled back first makes good the supersteps that had finished.
void JobLeader::stop_if_asked(const Progress& own) {
  if (!decisions_.stopping) return;
  if (!stop_after_ && !context_.has_been_beyond(own.sent))
    stop_after_ = std::max(own.superstep, decisions_.saved) + 1;
  // The workers wait at the named line, and not at one for the disks that comes before it.
  if (stop_after_) stop_after_ = std::max(*stop_after_, decisions_.next_line.superstep);
  const auto is_short = [&](Superstep line) { return !stop_after_ || line < *stop_after_; };
  const bool is_saved = !context_.settings.protect || !is_short(decisions_.recorded);
  if (!decisions_.undrained) {
    if (is_saved) context_.conclude_as_asked();
    return;
  }
  const std::string reason = fmt::format("pod {} had no spare for a machine that was being drained",
                                         index(*decisions_.undrained));
  if (is_saved) context_.conclude_as_asked(reason);
  if (stopping_for_a_drain_.held(context_.now, is_short(decisions_.saved)) >
      kLongestStopForADrain) {
    context_.conclude(Outcome::kHalted, reason);
  }
}

}  // namespace polder
