#include "protocol/observations/causes.hpp"

namespace polder {

void Causes::enter_view() {
  const bool leads = context_.roster->leader(pod_).id == context_.self.id;
  waiting_.clear();
  loading_.note_answer();
  collector_.reset();
  if (leads) collector_.emplace(context_, pod_);
  if (!leads || pod_ != Pod{0}) {
    gatherer_.reset();
  } else if (!gatherer_) {
    gatherer_.emplace(context_);
  }
}

void Causes::receive(const Contact& from, CauseMessage message) {
  const auto to_root = [&](auto&&... word) {
    if (gatherer_) gatherer_->take(std::forward<decltype(word)>(word)...);
  };
  const auto to_leader = [&](const auto&... word) {
    if (collector_) collector_->take(word...);
  };
  std::visit(Overloaded{[&](cause::PollPods& poll) { to_leader(poll); },
                        [&](cause::PollSeats& poll) { answer(from, poll); },
                        [&](cause::OfSeats& fresh) { to_leader(from, fresh); },
                        [&](cause::OfPod& fresh) {
                          if (pod_ == Pod{0}) return to_root(fresh);
                          if (collector_) collector_->pass_up(std::move(fresh));
                        },
                        [&](cause::Receipt& receipt) { to_root(from, std::move(receipt)); },
                        [&](cause::Await& await) { to_root(from, await); },
                        [&](cause::Synced& synced) { release(synced.until); },
                        [&](cause::WantPart& want) { answer(from, want); },
                        [&](cause::Part& part) {
                          if (!lacks_last_runs()) return;
                          last_runs_ = std::move(part.causes);
                          context_.stirred = true;
                        },
                        [&](cause::Log& log) { to_root(log); }, [](auto&) {}},
             message.body);
}

void Causes::think() {
  if (gatherer_) gatherer_->think();
  if (!replays_last_run(context_)) last_runs_.reset();
  if (lacks_last_runs() && loading_.is_due(context_.now)) {
    send_cause(context_, context_.roster->leader(collector_ ? Pod{0} : pod_),
               {cause::WantPart{pod_}});
  }
  if (waiting_.empty() || !asking_.allows(context_.now, kPatience)) return;
  std::uint64_t until = ~std::uint64_t{0};
  for (const auto& [rank, next] : waiting_) until = std::min(until, next.ordinal());
  send_cause(context_, context_.roster->leader(Pod{0}), {cause::Await{pod_, until}});
}

void Causes::answer(const Contact& from, const cause::WantPart& want) {
  if (gatherer_) return gatherer_->take(from, want);
  if (last_runs_ && want.pod == pod_) send_cause(context_, from, {cause::Part{*last_runs_}});
}

// A worker that replays a value does not tell its agent, so no seat's log has the last run's.
std::optional<ObservedByRank> Causes::recall(Seat seat, const Save& start) {
  std::optional<ObservedByRank> own = observations_.recall(seat, start);
  if (!own || lacks_last_runs()) return std::nullopt;
  if (!last_runs_) return own;
  const std::uint64_t until = last_runs_->until;
  ObservedByRank all;
  for (const auto& [ordinal, at] : last_runs_->part(start.position.ordinal(), until).observed) {
    for (const auto& [rank, value] : at.values) {
      if (context_.seating.seat_of(rank) != seat) continue;
      all[rank].push_back({at.position, to_blob(bytes_in(value), context_.allocator)});
    }
  }
  for (auto& [rank, values] : *own) {
    for (from_worker::Observed& observed : values) {
      if (observed.is_derived || observed.position.ordinal() >= until)
        all[rank].push_back(std::move(observed));
    }
  }
  return all;
}

// None unless all workers run.
std::optional<Position> Causes::slowest() const {
  const Position* slowest = nullptr;
  for (const auto& [seat, workers] : workers_) {
    if (!workers.is_started()) return std::nullopt;
    for (const Rank rank : context_.seating.ranks(seat)) {
      const Position& at = waiting_.contains(rank) ? waiting_.at(rank) : workers.position_of(rank);
      if (slowest == nullptr || at.ordinal() < slowest->ordinal()) slowest = &at;
    }
  }
  return slowest == nullptr ? std::nullopt : std::optional(*slowest);
}

// A position counts only once the partner has all that was observed before it, so no crash takes
// these values back.
void Causes::answer(const Contact& leader, const cause::PollSeats& poll) {
  if (poll.view != context_.roster->view(pod_).number) return;
  cause::Fresh fresh{slowest().value_or(context_.directory.origin(pod_).position)};
  PodCauses& causes = fresh.causes;
  causes = {poll.from, std::max(poll.from, fresh.reached.ordinal())};
  const auto is_own = [&](Rank rank) { return workers_.contains(context_.seating.seat_of(rank)); };
  if (last_runs_) {
    for (auto& [ordinal, at] : last_runs_->part(causes.from, causes.until).observed) {
      for (auto& [rank, value] : at.values) {
        if (is_own(rank)) causes.add(rank, at.position, std::move(value));
      }
    }
  }
  const std::uint64_t first = std::max(poll.from, last_runs_ ? last_runs_->until : 0);
  for (const auto& [seat, workers] : workers_) {
    for (const auto& [rank, observed] : observations_.entries(seat)) {
      const std::uint64_t ordinal = observed.position.ordinal();
      if (observed.is_derived || ordinal < first || ordinal >= causes.until) continue;
      causes.add(rank, observed.position, std::string(chars_in(to_bytes(observed.value))));
    }
  }
  send_cause(context_, leader, {cause::OfSeats{poll.view, std::move(fresh)}});
}

void Causes::take(Rank rank, const from_worker::AwaitCauses& await) {
  if (shows_at_once(context_))
    return context_.emit(effect::TellWorker{rank, to_worker::CausesSynced{}});
  Position& next = waiting_[rank] = await.position;
  next.levels.back().sent = next.levels.back().sent + 1;
  asking_.release();
  context_.stirred = true;
}

void Causes::release(std::uint64_t until) {
  std::erase_if(waiting_, [&](const auto& one) {
    if (one.second.ordinal() > until) return false;
    context_.emit(effect::TellWorker{one.first, to_worker::CausesSynced{}});
    return true;
  });
}

}  // namespace polder
