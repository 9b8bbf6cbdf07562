#include "check/output.hpp"

#include <sstream>

#include "check/violation.hpp"
#include "model/codec.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {
namespace {

// How long before its loss a root may have printed a line that is printed again.
constexpr Duration kLastLines = 1s;

bool begins_by_the_origins(const CauseLog& log, const Plan& plan) {
  return std::ranges::all_of(log.pods, [&](const auto& pod) {
    return pod.second.from <= plan.origins.at(index(pod.first)).position.ordinal();
  });
}

NamedEntry reach_of(const CauseLog& log) { return {log.run, log.extent().mark().value}; }

}  // namespace

OutputCheck::OutputCheck(World& world, const Ledger& ledger,
                         const std::vector<std::string>& expected)
    : world_(world), ledger_(ledger) {
  for (const std::string& line : expected) places_.emplace(line, places_.size());
}

void OutputCheck::require_complete() const {
  require(printings_.size() == places_.size(), "the job finished with {} of its {} lines printed",
          printings_.size(), places_.size());
  require(std::ranges::none_of(printings_, &Printing::is_void),
          "a resume that may have observed other values left the last run's lines standing");
}

// A job that starts over is a new job. CopyCheck decides whether it had the right to. An earlier
// one may be resumed when its disks are back.
void OutputCheck::on_commit(const StoreEntry& entry) {
  if (entry.key == keys::kEnding) check_stop(decode<Ending>(entry.value));
  if (ledger_.plan()) {
    const PodView& first = ledger_.view(Pod{0});
    has_lacked_a_third_ = (has_lacked_a_third_ && entry.key != keys::kPlan) ||
                          has_one_domain(first) ||
                          (world_.settings.shape.pod_count() == 1 && machines_of(first).size() < 3);
  }
  if (entry.key != keys::kPlan) return;
  passed_.clear();
  const Plan& plan = *ledger_.plan();
  const auto before = std::exchange(job_, plan.job);
  const auto has_mark = [&](const Host& host) {
    const std::optional<DiskRecord>& record = host.disk.record;
    return host.agent && ledger_.pod_of(*host.agent) && record && record->job == before &&
           record->printed > Round{};
  };
  const bool is_due = !world_.settings.start_over && std::ranges::any_of(world_.hosts, has_mark);
  if (before != plan.job) {
    set_aside_[before] = printings_;
    if (set_aside_.contains(plan.job)) {
      printings_ = set_aside_.at(plan.job);
    } else if (!is_due) {
      printings_ = inherited_by(plan);
    }
  }
  follow_resume(plan);
}

// A new job may take over the mark of one that had no save, also from a spare's disk.
std::vector<OutputCheck::Printing> OutputCheck::inherited_by(const Plan& plan) const {
  std::vector<Printing> longest;
  if (plan.printed == Round{}) return longest;
  for (const Host& host : world_.hosts) {
    const std::optional<DiskRecord>& record = host.disk.record;
    if (!record || record->printed != plan.printed || record->job_save > Superstep{}) continue;
    const auto found = set_aside_.find(record->job);
    if (found != set_aside_.end() && found->second.size() > longest.size()) longest = found->second;
  }
  return longest;
}

bool OutputCheck::has_causes(const Disk& disk, const Shown& shown) const {
  const Plan& plan = *ledger_.plan();
  return std::ranges::any_of(disk.causes, [&](const CauseLog& log) {
    return log.job == shown.job && log.run >= shown.run && log.round >= shown.round &&
           begins_by_the_origins(log, plan);
  });
}

// Whether a seated machine's record says that those lines were printed.
bool OutputCheck::knows_of(const Shown& shown) const {
  return std::ranges::any_of(world_.hosts, [&](const Host& host) {
    const std::optional<DiskRecord>& record = host.disk.record;
    return host.agent && ledger_.pod_of(*host.agent) && record && record->job == shown.job &&
           record->run == shown.run && record->last_line >= shown.round;
  });
}

// Whether a record here says that output may rest on a longer log than any that is here, and such a
// log was really written. Nobody can then tell that a shorter one has the causes of all that was in
// fact shown. A spare may have come too late for the plan, so its log counts only with its mark.
bool OutputCheck::lacks_marked_causes(const Plan& plan) const {
  const auto longest_on = [&](const Disk& disk) {
    NamedEntry longest;
    for (const CauseLog& log : disk.causes) {
      if (log.job == plan.job && begins_by_the_origins(log, plan))
        longest = std::max(longest, reach_of(log));
    }
    return longest;
  };
  const bool has_archive = world_.archive && world_.archive->record;
  NamedEntry at_hand = has_archive ? longest_on(*world_.archive) : NamedEntry();
  for (const Host& host : world_.hosts) {
    if (host.agent && ledger_.pod_of(*host.agent))
      at_hand = std::max(at_hand, longest_on(host.disk));
  }
  const auto marks_more = [&](const Disk& disk) {
    const std::optional<DiskRecord>& record = disk.record;
    if (!record || record->job != plan.job || !record->needs_causes ||
        !plan.link.descends_from(record->run) || !record->entries.contains(kShownCausesEntry))
      return false;
    const NamedEntry& mark = record->entries.at(kShownCausesEntry);
    return std::max(at_hand, longest_on(disk)) < mark && longest_written_.contains(plan.job) &&
           mark <= longest_written_.at(plan.job);
  };
  return (has_archive && marks_more(*world_.archive)) ||
         std::ranges::any_of(world_.hosts,
                             [&](const Host& host) { return host.agent && marks_more(host.disk); });
}

// A spare may have come after the plan was drawn up. But a plan that knows of the lines and lets
// them stand relies on that spare's log, and is held to it.
bool OutputCheck::can_replay(const Plan& plan, const Shown& shown) const {
  if (world_.settings.accept_older_save || !plan.link.descends_from(shown.run)) return false;
  if (plan.prints_again && lacks_marked_causes(plan)) return false;
  if (world_.archive && world_.archive->record && has_causes(*world_.archive, shown)) return true;
  const bool counts_spares = knows_of(shown) && !plan.may_differ;
  return std::ranges::any_of(world_.hosts, [&](const Host& host) {
    return host.agent && (counts_spares || ledger_.pod_of(*host.agent)) &&
           has_causes(host.disk, shown);
  });
}

// Three, unless pod 0 has stood still, or is the whole job and has been down to two machines.
std::ptrdiff_t OutputCheck::disks_for_causes() const {
  return world_.settings.lone ? 1 : has_lacked_a_third_ ? 2 : 3;
}

void OutputCheck::check_causes(const Agent& root, Round round) {
  const Plan& plan = *ledger_.plan();
  if (!plan.causes && first_observed_.value_or(round) >= round) return;
  const Shown shown{plan.job, plan.run, round};
  Shown& last = shown_[plan.job];
  // An evicted root may repeat a round, even after the finish has erased the logs.
  const bool is_repeated = last.run == shown.run && last.round >= round;
  if (!is_repeated) last = shown;
  if (!world_.settings.protect || (is_repeated && ledger_.has_finished())) return;
  const auto holds = [&](const Host& host) { return has_causes(host.disk, shown); };
  const auto copies =
      std::ranges::count_if(world_.hosts, holds) + std::ranges::count_if(world_.wrecks, holds);
  const bool is_archived = !world_.archive || has_causes(*world_.archive, shown);
  require(copies >= disks_for_causes() && is_archived,
          "{} printed round {} while its causes were on {} disks{}", root.member().name,
          index(round), copies, is_archived ? "" : ", and not in the archive");
}

void OutputCheck::follow_resume(const Plan& plan) {
  const auto passed = [](const Save& origin) { return origin.position[kJobLevel].passed; };
  const auto [earliest, latest] = std::ranges::minmax(plan.origins, {}, passed);
  const Shown shown = shown_[plan.job];
  const bool lacks_causes = shown.round > passed(earliest) && !can_replay(plan, shown);
  // Without protection, no disk tells whether a line came before the first observed value.
  const bool has_no_log = !world_.settings.protect && first_observed_ && plan.prints_again;
  first_observed_.reset();
  replayed_ = lacks_causes ? Round{} : shown.round;
  if (lacks_causes) shown_.erase(plan.job);
  const bool is_known_to_differ = lacks_causes && !plan.causes && knows_of(shown);
  for (Printing& printing : printings_) {
    const Host& host = printing.by->host();
    const bool mark_is_here = host.agent && ledger_.pod_of(*host.agent) && host.disk.record &&
                              host.disk.record->job == plan.job &&
                              host.disk.record->run >= printing.run;
    printing.was_forgotten = printing.was_forgotten || printing.by->struck_at || !mark_is_here ||
                             ((lacks_causes || has_no_log || world_.settings.accept_older_save) &&
                              printing.round > passed(earliest));
    printing.is_void = printing.is_void || (is_known_to_differ && printing.round > passed(latest));
  }
}

void OutputCheck::on_input(Agent& agent, Input& input) {
  if (std::holds_alternative<input::CausesWritten>(input)) {
    for (const CauseLog& log : agent.host().disk.causes)
      longest_written_[log.job] = std::max(longest_written_[log.job], reach_of(log));
  }
  const auto* said = std::get_if<input::WorkerSaid>(&input);
  if (const auto* observed = said ? std::get_if<from_worker::Observed>(&said->message) : nullptr;
      observed != nullptr && !observed->is_derived) {
    const Round sent = observed->position[kJobLevel].sent;
    first_observed_ = std::min(first_observed_.value_or(sent), sent);
    require(sent >= replayed_, "rank {} observed afresh before round {}, which was printed",
            index(said->rank), index(replayed_));
  }
  const auto* saved = said ? std::get_if<from_worker::Saved>(&said->message) : nullptr;
  if (saved && saved->point.level == kJobLevel)
    passed_[saved->point.superstep] = saved->position[kJobLevel].passed;
}

// A root that is lost takes the mark of its last lines with it.
void OutputCheck::check_stop(const Ending& ending) const {
  if (!ending.was_saved_first || !passed_.contains(ending.job_save)) return;
  for (const Printing& printing : printings_) {
    require(printing.run != ledger_.plan()->run || was_lost(printing) ||
                printing.round <= passed_.at(ending.job_save),
            "round {} was printed, beyond the stop's save at superstep {}", index(printing.round),
            index(ending.job_save));
  }
}

void OutputCheck::on_effect(Agent& agent, Effect& effect) {
  const auto* print = std::get_if<effect::Print>(&effect);
  if (!print) return;
  check_causes(agent, print->round);
  std::istringstream text(text_of(print->lines));
  for (std::string line; std::getline(text, line);) {
    const auto place = places_.find(line);
    require(place != places_.end() && place->second <= printings_.size(),
            "'{}' was printed out of order", line);
    const Printing printing{print->round, &agent, world_.clock.now(), ledger_.plan()->run,
                            is_cut_off(agent)};
    if (place->second == printings_.size()) {
      printings_.push_back(printing);
      continue;
    }
    const Printing first = std::exchange(printings_[place->second], printing);
    // The root that is lost may also be the second to print, before it hears of its eviction.
    const bool is_lost = (agent.struck_at || !ledger_.pod_of(agent)) &&
                         first.at + kLastLines >= agent.struck_at.value_or(world_.clock.now());
    require(first.by != &agent && (was_lost(first) || is_lost),
            "'{}' was printed by {} and again by {}", line, first.by->member().name,
            agent.member().name);
  }
}

bool OutputCheck::is_cut_off(const Agent& root) const {
  return std::ranges::any_of(ledger_.members(Pod{0}), [&](const Agent* mate) {
    return !world_.network.joins(root.host(), mate->host());
  });
}

// A spare can become the root on the far side of a cut that was aimed at its pod. No message tells
// the pod such a root from one that crashed before it printed.
bool OutputCheck::was_lost(const Printing& printing) const {
  const Agent& root = *printing.by;
  const bool was_evicted = printing.run == ledger_.plan()->run && !ledger_.pod_of(root);
  return printing.was_forgotten || (printing.was_cut_off && was_evicted) ||
         (root.struck_at && printing.at + kLastLines >= *root.struck_at);
}

}  // namespace polder::sim
