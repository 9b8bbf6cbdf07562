#include "protocol/observations/cause_gatherer.hpp"

#include <fmt/core.h>

namespace polder {
namespace {

// A poll wakes every agent. Lines can wait for the next, but a worker stands still meanwhile.
constexpr Duration kGapForLines = kPatience;
constexpr Duration kGapForWorkers = 2ms;
constexpr Duration kGapForEachMachine = 50us;

}  // namespace

bool CauseGatherer::allows_lines(Round round) {
  if (shows_at_once(context_) || (synced_ && synced_->round >= round)) return true;
  if (std::exchange(wanted_, std::max(wanted_, round)) < round) think();
  return false;
}

bool CauseGatherer::is_needed() const {
  if (!context_.settings.protect) return replays_last_run(context_);
  return context_.decisions.needs_causes || wanted_ > Round{} || !waiters_.empty();
}

void CauseGatherer::think() {
  std::erase_if(waiters_,
                [&](const auto& one) { return context_.now - one.second.heard > kWaiterGone; });
  if (!is_needed() || !context_.directory.knows_all()) return;
  if (!log_) begin();
  if (!log_) return;
  const Superstep job_save = context_.decisions.recorded;
  if (std::exchange(trimmed_, job_save) < job_save) log_->trim(job_save);
  if (!context_.settings.protect) return;  // it only hands out the last run's values
  poll();
  ship();
}

void CauseGatherer::begin() {
  if (replays_last_run(context_) && !last_runs_) return ask_for_last_runs_log();
  CauseLog log = std::exchange(last_runs_, std::nullopt).value_or(CauseLog());
  log.job = context_.plan->job;
  log.run = context_.plan->run;
  // The lines that the run skips rest on its origins, and on that log.
  log.round = std::max(log.round, context_.plan->printed);
  for (const Pod pod : context_.seating.pods()) {
    const Position& origin = context_.directory.origin(pod).position;
    log.pods[pod].drop_before(origin.ordinal());
    fresh_[pod] = {origin, {log.pods[pod].until, log.pods[pod].until}};
  }
  log_ = std::move(log);
}

void CauseGatherer::ask_for_last_runs_log() {
  if (!loading_.is_due(context_.now)) return;
  std::vector<Member> sources = context_.roster->file_holders(Seat{0});
  for (const Member& holder : context_.plan->causes.value().holders) {
    if (!includes(sources, holder.id)) sources.push_back(holder);
  }
  for (const Member& source : sources)
    send_cause(context_, source, {cause::WantLog{arriving_.extent()}});
}

void CauseGatherer::take(const Contact& from, const cause::Log& earlier) {
  if (log_ ? earlier.part.values.run != log_->run : last_runs_.has_value()) return;
  if (log_) arriving_.skip(*log_);
  const CauseExtent before = arriving_.extent();
  std::optional<CauseLog> whole = arriving_.add(earlier.part);
  if (!whole) {
    if (arriving_.extent() == before) return;  // another source was quicker
    loading_.note_answer();
    if (loading_.is_due(context_.now))
      send_cause(context_, from, {cause::WantLog{arriving_.extent()}});
    return;
  }
  arriving_ = {};
  if (!log_) {
    last_runs_ = std::move(whole);
  } else {
    log_->extend(*whole);
    for (auto& [pod, fresh] : fresh_) fresh.causes.drop_before(log_->pods[pod].until);
  }
  think();
}

void CauseGatherer::take(const Contact& from, const cause::WantPart& want) {
  if (log_) send_part(context_, from, log_->pods[want.pod], want.from);
}

void CauseGatherer::take(const Contact& from, const cause::Await& await) {
  waiters_[from.id] = {from, await, context_.now};
  note_synced();
  think();
}

bool CauseGatherer::is_short(const CauseExtent& extent) const {
  return extent.round < wanted_ || std::ranges::any_of(waiters_, [&](const auto& one) {
           return extent.of(one.second.await.pod) < one.second.await.until;
         });
}

void CauseGatherer::poll() {
  if (!is_short(log_.value().extent())) return polling_.note_answer();
  const Duration gap = std::max<Duration>(waiters_.empty() ? kGapForLines : kGapForWorkers,
                                          kGapForEachMachine * context_.settings.machines);
  if (!polling_.is_waiting()) {
    const bool has_more =
        std::ranges::any_of(fresh_, [](const auto& one) { return one.second.has_more; });
    if (context_.now < polled_ + gap && !has_more) return;
    for (const Pod pod : context_.seating.pods()) silent_.insert(pod);
  }
  if (!polling_.is_due(context_.now)) return;
  if (polling_.waited(context_.now) < gap && gap > kPatience) polling_.put_off(context_.now, gap);
  halt_if_overdue(polling_, fmt::format("pod {}", index(*silent_.begin())));
  take_closed_part();  // one pod's output need not wait for a silent one
  polled_ = context_.now;
  cause::PollPods poll{.is_overdue = polling_.waited(context_.now) > kShortestStall};
  for (const Pod pod : context_.seating.pods()) poll.wants[pod] = want_of(pod);
  send_cause(context_, context_.self, {std::move(poll)});
}

void CauseGatherer::take(const cause::OfPod& answer) {
  if (!log_) return;
  fresh_[answer.pod].extend(answer.fresh);
  if (silent_.erase(answer.pod) == 0 || !silent_.empty()) return;
  polling_.note_answer();
  take_closed_part();
  poll();
  ship();
}

void CauseGatherer::take(const cause::WasSent& word) {
  if (log_ && word.want == want_of(word.pod)) ++attempts_[word.pod];
}

// What a pod knows at a position came from the other pods of its groups, before they sent the
// rounds that it has passed.
void CauseGatherer::take_closed_part() {
  const Shape& shape = context_.settings.shape;
  const Range<Level> outer{kJobLevel, shape.depth() - 1};
  std::map<std::pair<Level, Pod>, Round> sent_by_all;  // by a group's first pod
  Round round{~std::uint64_t{0}};
  for (const auto& [pod, fresh] : fresh_) {
    round = std::min(round, fresh.reached[kJobLevel].sent);
    for (const Level level : outer) {
      const Round sent = fresh.reached[level].sent;
      Round& least =
          sent_by_all.try_emplace({level, shape.pods(level, pod).first}, sent).first->second;
      least = std::min(least, sent);
    }
  }
  CauseLog& log = log_.value();
  const CauseExtent before = log.extent();
  log.round = std::max(log.round, round);
  for (auto& entry : fresh_) {
    const Pod pod = entry.first;
    cause::Fresh& fresh = entry.second;
    const auto has_its_causes = [&](const Position& position) {
      bool has_all = true;
      for (const Level level : outer)
        has_all &= position[level].passed <= sent_by_all.at({level, shape.pods(level, pod).first});
      return has_all;
    };
    std::uint64_t until = has_its_causes(fresh.reached) ? fresh.reached.ordinal() : 0;
    for (const auto& [ordinal, at] : fresh.causes.observed) {
      if (!has_its_causes(at.position)) break;
      until = std::max(until, ordinal + 1);
    }
    log.pods[pod].extend(fresh.causes.part(0, until));
    fresh.causes.drop_before(log.pods[pod].until);
  }
  if (log.extent() != before) log.author = log.run;
}

void CauseGatherer::ship() {
  const std::vector<Member> holders = context_.roster->file_holders(Seat{0});
  std::erase_if(holders_, [&](const auto& one) { return !includes(holders, one.first); });
  const CauseExtent extent = log_.value().extent();
  for (const Member& holder : holders) ship(holder, holders_[holder.id], extent);
  note_synced();
}

// One shipment is on its way at a time, part by part, and the next takes all that has come since.
void CauseGatherer::ship(const Member& to, Holder& holder, const CauseExtent& extent) {
  if (holder.synced && holder.synced->includes(extent)) return;
  if (!holder.receipt.is_waiting()) {
    const bool has_arrived = holder.shipped && holder.arrived.has_values_of(*holder.shipped);
    if (has_arrived && !(holder.synced && holder.synced->includes(*holder.shipped))) {
      if (holder.asking.allows(context_.now, kHeartbeat))  // the word that it is synced may be lost
        send_cause(context_, to, {cause::Shipment{holder.serial}});
      return;
    }
    if (has_arrived || !holder.shipped) holder.shipped = extent;
    holder.serial = ++serial_;
  }
  if (!holder.receipt.is_due(context_.now)) return;
  if (holder.receipt.waited(context_.now) > kShortestStall) context_.post.waits().doubt(to.id);
  halt_if_overdue(holder.receipt, to.name);
  holder.asking.hold_until(context_.now + kHeartbeat);
  CauseLogPart part = next_part(log_.value(), holder.arrived, holder.shipped.value(),
                                context_.settings.observed_part_bytes);
  holder.receipt.put_off(
      context_.now,
      send_cause(context_, to, {cause::Shipment{holder.serial, !holder.synced, std::move(part)}}));
}

void CauseGatherer::take(const Contact& from, cause::Receipt receipt) {
  const auto found = holders_.find(from.id);
  if (found == holders_.end()) return;
  Holder& holder = found->second;
  if (receipt.serial == holder.serial) {
    holder.receipt.note_answer();
    holder.arrived = std::move(receipt.arrived);
  }
  if (receipt.synced && (!holder.synced || receipt.synced->includes(*holder.synced)))
    holder.synced = std::move(receipt.synced);
  think();
}

void CauseGatherer::note_synced() {
  const auto has_some = [](const auto& one) { return one.second.synced.has_value(); };
  if (holders_.size() >= context_.copies_needed() && std::ranges::all_of(holders_, has_some)) {
    CauseExtent& all = synced_.emplace(holders_.begin()->second.synced.value());
    for (const auto& [id, holder] : holders_) {
      all.round = std::min(all.round, holder.synced.value().round);
      all.author = std::min(all.author, holder.synced.value().author);
      for (auto& [pod, until] : all.until) until = std::min(until, holder.synced.value().of(pod));
    }
    context_.decisions.shown_causes = std::max(context_.decisions.shown_causes, all.mark());
    if (!std::exchange(context_.decisions.needs_causes, true)) context_.stirred = true;
  }
  std::erase_if(waiters_, [&](const auto& one) {
    const auto& [machine, await, heard] = one.second;
    const std::uint64_t until = synced_ ? synced_->of(await.pod) : 0;
    if (until >= await.until) send_cause(context_, machine, {cause::Synced{until}});
    return until >= await.until;
  });
}

// Other rules find a machine that is silent, or that can give way for a broken link.
void CauseGatherer::halt_if_overdue(const Reminder& reminder, const std::string& who) {
  const Duration limit = 2 * context_.settings.cut_off;
  if (reminder.waited(context_.now) <= limit) return;
  context_.time_out(fmt::format("for {:g} s no observed values passed between {} and {}",
                                seconds(limit), context_.self.name, who));
}

}  // namespace polder
