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
  const auto upward = [&](auto& word) {
    if (pod_ == Pod{0}) return to_root(word);
    if (collector_) collector_->pass_up({std::move(word)});
  };
  std::visit(Overloaded{[&](cause::PollPods& poll) { to_leader(poll); },
                        [&](cause::PollSeats& poll) { answer(from, poll); },
                        [&](cause::OfSeats& fresh) { to_leader(from, fresh); },
                        [&](cause::OfPod& fresh) { upward(fresh); },
                        [&](cause::WasSent& word) { upward(word); },
                        [&](cause::Receipt& receipt) { to_root(from, std::move(receipt)); },
                        [&](cause::Await& await) {
                          await.is_for_root ? to_root(from, await) : to_leader(from, await);
                        },
                        [&](cause::Synced& synced) {
                          release(synced.until);
                          to_leader(synced);
                        },
                        [&](cause::WantPart& want) { answer(from, want); },
                        [&](cause::Part& part) { take(part); },
                        [&](cause::Log& log) { to_root(from, log); }, [](auto&) {}},
             message.body);
}

void Causes::think() {
  if (gatherer_) gatherer_->think();
  if (collector_) collector_->think();
  if (!replays_last_run(context_)) last_runs_.reset();
  ask_for_last_runs();
  if (waiting_.empty() || !asking_.is_due(context_.now)) return;
  std::uint64_t until = ~std::uint64_t{0};
  for (const auto& [rank, next] : waiting_) until = std::min(until, next.ordinal());
  // As a question, since nothing else may pass over this link to show that it is broken.
  context_.post.ask(context_.roster->leader(pod_), CauseMessage{cause::Await{pod_, until}});
}

void Causes::ask_for_last_runs() {
  if (!lacks_last_runs() || !loading_.is_due(context_.now)) return;
  send_cause(context_, context_.roster->leader(collector_ ? Pod{0} : pod_),
             {cause::WantPart{pod_, arriving_.until}});
}

void Causes::take(const cause::Part& part) {
  if (!lacks_last_runs()) return;
  const std::uint64_t before = arriving_.until;
  arriving_.extend(part.causes);
  if (arriving_.until >= part.end) {
    last_runs_ = std::exchange(arriving_, {}).part(0, part.end);
    context_.stirred = true;
  } else if (arriving_.until > before) {
    loading_.note_answer();
    ask_for_last_runs();
  }
}

void Causes::answer(const Contact& from, const cause::WantPart& want) {
  if (gatherer_) return gatherer_->take(from, want);
  if (last_runs_ && want.pod == pod_) send_part(context_, from, *last_runs_, want.from);
}

// A worker that replays a value does not tell its agent, so no seat's log has the last run's.
std::optional<ObservedByRank> Causes::recall(Seat seat, const Save& start) {
  std::optional<ObservedByRank> own = observations_.recall(seat, start);
  if (!own || lacks_last_runs()) return std::nullopt;
  if (!last_runs_) return own;
  const std::uint64_t until = last_runs_->until;
  ObservedByRank all;
  for (const auto& entry : last_runs_->part(start.position.ordinal(), until).observed) {
    const ObservedAt& at = entry.second;
    at.values.for_each([&](Rank rank, std::string_view value) {
      if (context_.seating.seat_of(rank) != seat) return;
      all[rank].push_back({at.position, to_blob(bytes_in(value), context_.allocator)});
    });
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

const Position* Causes::first_position_from(std::uint64_t ordinal) const {
  if (last_runs_) {
    const auto found = last_runs_->observed.lower_bound(ordinal);
    if (found != last_runs_->observed.end()) return &found->second.position;
    ordinal = std::max(ordinal, last_runs_->until);
  }
  const Position* first = nullptr;
  for (const auto& [seat, workers] : workers_) {
    const HeldLog* log = observations_.log_of(seat);
    const Position* at = log != nullptr ? log->first_position_from(ordinal) : nullptr;
    if (at != nullptr && (first == nullptr || at->ordinal() < first->ordinal())) first = at;
  }
  return first;
}

void Causes::add_to(PodCauses& causes, const Position& position) const {
  const std::uint64_t ordinal = position.ordinal();
  if (last_runs_ && ordinal < last_runs_->until) {
    return last_runs_->observed.at(ordinal).values.for_each([&](Rank rank, std::string_view value) {
      if (workers_.contains(context_.seating.seat_of(rank))) causes.add(rank, position, value);
    });
  }
  for (const auto& [seat, workers] : workers_) {
    if (const HeldLog* log = observations_.log_of(seat)) log->add_to(causes, ordinal);
  }
}

// A position counts only once the partner has all that was observed before it, so no crash takes
// these values back.
void Causes::answer(const Contact& leader, const cause::PollSeats& poll) {
  if (poll.view != context_.roster->view(pod_).number) return;
  if (poll.from == answered_from_ && context_.now < answer_travels_until_) return;
  cause::Fresh fresh{slowest().value_or(context_.directory.origin(pod_).position)};
  PodCauses& causes = fresh.causes;
  causes = {poll.from, std::max(poll.from, fresh.reached.ordinal())};
  std::size_t used = 0;
  for (const Position* at = first_position_from(poll.from);
       at != nullptr && at->ordinal() < causes.until; at = first_position_from(at->ordinal() + 1)) {
    if (used >= poll.room_bytes) {
      fresh.reached = *at;
      fresh.has_more = true;
      causes.until = at->ordinal();
      break;
    }
    add_to(causes, *at);
    const auto added = causes.observed.find(at->ordinal());
    used += kPositionBytes + (added == causes.observed.end() ? 0 : added->second.values.bytes());
  }
  answered_from_ = poll.from;
  answer_travels_until_ =
      context_.now + send_cause(context_, leader, {cause::OfSeats{poll.view, std::move(fresh)}});
}

void Causes::take(Rank rank, const from_worker::AwaitCauses& await) {
  if (shows_at_once(context_))
    return context_.emit(effect::TellWorker{rank, to_worker::CausesSynced{}});
  Position& next = waiting_[rank] = await.position;
  next.levels.back().sent = next.levels.back().sent + 1;
  asking_.note_answer();
  context_.stirred = true;
}

void Causes::release(std::uint64_t until) {
  std::erase_if(waiting_, [&](const auto& one) {
    if (one.second.ordinal() > until) return false;
    context_.emit(effect::TellWorker{one.first, to_worker::CausesSynced{}});
    asking_.note_answer();  // for those that wait for more
    return true;
  });
}

}  // namespace polder
