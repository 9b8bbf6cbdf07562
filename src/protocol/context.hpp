// What all parts of one machine's protocol share.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/membership/directory.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/post.hpp"
#include "protocol/messages/router.hpp"
#include "protocol/settings.hpp"
#include "protocol/timer.hpp"

namespace polder {

// A visitor made of lambdas.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

struct Context {
  Context(Settings given, Member member, Time start, Allocator& pieces)
      : settings(std::move(given)), self(std::move(member)), allocator(pieces), now(start) {}

  const Settings settings;
  const Member self;
  const Seating seating{settings.shape, settings.machines};
  Allocator& allocator;
  TableFinder table_of;

  // Stands still while this machine is paused, so that it blames nobody for its own absence.
  Time now;
  Duration paused_for{};
  Time now_with_pauses() const { return now + paused_for; }

  // After a long pause it may have been replaced, and the news that waited for it is stale. So it
  // decides nothing for the whole job until the present has had time to reach it.
  Time dazed_until = now;

  Time starved_until = now;  // a while after it was last input::Starved

  std::vector<Effect> effects;
  Post post{self, now, effects, bundle_beat(seating)};
  Router router{*this};

  // Known once the run has begun. The plan has handed its views to the roster.
  std::optional<Plan> plan;
  std::optional<Roster> roster;
  Directory directory{*this};
  JobDecisions decisions;
  NamedEntries entries;  // for its record
  Superstep shelved{};   // as in the pod's orders
  StoreHealth store_health{};
  MachineFigures figures;  // as in input::Gauged
  // What the spares that keep in touch with this machine have recorded.
  std::map<MachineId, Voters::Edition> spares;
  std::optional<Time> draining_since;
  bool was_sick = false;     // lately, under an earlier id
  std::string disk_failure;  // the first. No later write counts
  std::string sickness;      // for which it gives up its seats

  bool storage_stalls = false;  // these two by the StorageWatch
  Time excused_until = now;

  // Something changed that others should hear of before the next heartbeat.
  bool stirred = false;

  // This machine has found that the job is over. The first finding stands.
  std::optional<Ending> verdict;

  void emit(Effect effect) { effects.push_back(std::move(effect)); }

  void conclude(Outcome outcome, std::string reason) {
    if (!verdict) verdict = Ending{outcome, std::move(reason)};
  }
  // For a wait that has lasted too long. Call it for as long as that is so.
  void time_out(std::string reason) {
    if (!is_excused()) conclude(Outcome::kHalted, std::move(reason));
  }
  // Saves, the control store and workers may all be waiting for shared storage, or catching up.
  bool is_excused() const { return now < excused_until; }
  void conclude_failed(const from_worker::Fail& failure) {
    if (verdict) return;
    verdict = {Outcome::kFailed, failure.message};
    verdict->awaits_mending = failure.awaits_mending;
  }
  void conclude_finished() {
    if (!verdict)
      verdict = Ending{.outcome = Outcome::kFinished, .printed_bytes = decisions.printed_bytes};
  }
  void conclude_as_asked(std::string reason = "it was asked to stop") {
    if (verdict) return;
    verdict = {Outcome::kHalted, std::move(reason), {}, true};
    verdict->was_saved_first = true;
  }

  // The fixed interval between saves at a level, or 0.
  std::uint64_t save_interval(Level level) const {
    const auto found = settings.save_every.find(level);
    return settings.protect && found != settings.save_every.end() ? found->second : 0;
  }

  // The last line that the fixed interval called for, up to a save. 0 without such an interval.
  Superstep last_fixed_line(const Save& save) const {
    const std::uint64_t interval = save_interval(kJobLevel);
    const std::uint64_t superstep = index(save.position[kJobLevel].superstep);
    return Superstep{interval == 0 ? 0 : superstep - superstep % interval};
  }

  // A pod's part of the job save at that superstep. Only the one that the run began with may be no
  // line.
  SavePoint part_of(Superstep job_save, Pod pod) const {
    return job_save == plan->superstep ? directory.origin(pod).point
                                       : SavePoint{kJobLevel, job_save};
  }
  bool is_job_save(const Save& save, Pod pod) const {
    return save.point == part_of(decisions.job_save, pod);
  }

  // Whether a line is, or may yet be, wanted on disks.
  bool is_for_disks(SavePoint point) const {
    if (point.level != kJobLevel || point.superstep <= decisions.job_save) return false;
    return point.superstep == decisions.storing ||
           (save_interval(kJobLevel) > 0 && point.superstep >= decisions.committed);
  }

  // Whether a pod with that base must keep a save in memory.
  bool must_keep(const Save& save, const Save& base) const {
    const Superstep at = save.point.superstep;
    const bool is_for_a_halt = decisions.observes && is_line(save) && at > decisions.job_save &&
                               (at == decisions.shared || at == decisions.next_line.superstep);
    const bool awaits_disks = is_for_disks(save.point) && at != shelved;
    return ordinal(save) >= ordinal(base) || awaits_disks || is_for_a_halt;
  }

  // Whether that machine's disk is among the voters, also under an earlier machine's id.
  bool votes(MachineId id) const {
    return decisions.voters.includes(id) ||
           std::ranges::count(decisions.heirs, id, &Heirs::value_type::second) > 0;
  }
  bool votes() const { return votes(self.id); }

  // Whether this run has been through a later round of the job, as it has before a rollback.
  bool has_been_beyond(Round round) const {
    return (decisions.printed > plan->printed ? decisions.printed : decisions.redone) > round;
  }

  // A stop would throw away whatever is computed or printed beyond its line.
  bool is_at_the_stop(const Position& position) const {
    const Progress& progress = position[kJobLevel];
    return decisions.stopping && !has_been_beyond(progress.passed) &&
           progress.superstep >= std::max(decisions.next_line.superstep, decisions.storing);
  }

  // How long the job waits for machines without which it cannot go on. One that resumes by itself
  // waits about as long as a resume takes. See journal/going-on-in-place.md.
  Duration patience() const {
    return settings.resumes_by_itself ? std::min(settings.cut_off, 2500ms + 2 * settings.dead_after)
                                      : settings.cut_off;
  }

  // The copies that a save needs before it counts.
  std::size_t copies_needed() const { return settings.lone ? 1 : 2; }
};

// Too few domains are left for a save's copies, so the pod's workers wait for a spare.
inline bool is_stranded(const Context& context, const PodView& view) {
  return context.settings.protect && context.copies_needed() > 1 && has_one_domain(view);
}

}  // namespace polder
