#include "protocol/observations/observations.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/membership/ring.hpp"

namespace polder {

void Observations::enter_view() {
  if (!context_.settings.protect) return;
  const PodView& view = context_.roster->view(pod_);
  // No value leaves a seat before every seated machine has the ruling.
  if (!ruling_ && history_.contains(view_)) history_[view_].clear();
  view_ = view.number;
  duties_.clear();
  arbiter_.reset();
  ruling_.reset();
  feeds_.clear();
  arriving_.clear();
  waiting_.clear();
  had_observed_ = observes_;
  testifying_.release();
  for (const Seat seat : context_.seating.seats(pod_)) {
    for (const Member& holder : context_.roster->holders(seat)) {
      history_[view_][seat].push_back(holder.id);
      if (holder.id == context_.self.id) duties_.push_back(seat);
    }
  }
  // A view cannot run without a seated machine, but one that is leaving may miss anything.
  if (!includes(view.seats, context_.self.id)) {
    history_.clear();
    is_informed_ = false;
  }
  if (leader_of(view).id == context_.self.id) arbiter_.emplace(context_, pod_);
  if (view_ == ViewNumber{}) obey({});
}

void Observations::receive(const Contact& from, ObservationMessage message) {
  if (!context_.settings.protect || message.view != view_) return;
  std::visit(Overloaded{[&](LogShipment& shipment) { keep(from, std::move(shipment)); },
                        [&](LogReceipt& receipt) {
                          const auto feed = feeds_.find(receipt.seat);
                          if (feed != feeds_.end()) feed->second.receive(receipt);
                        },
                        [&](LogTestimony& testimony) {
                          if (arbiter_) arbiter_->receive(from, std::move(testimony));
                        },
                        [&](LogRuling& ruling) { obey(ruling); }, [](FootprintBatch&) {}},
             message.body);
  ship();
}

void Observations::think() {
  if (!context_.settings.protect) return;
  testify();
  if (arbiter_) arbiter_->think();
  ship();
}

// If the program observes, a later view must not take a lost log for an empty one. So every machine
// hears of that before the first value leaves its seat.
void Observations::note_observing() {
  if (std::exchange(observes_, true)) return;
  context_.post.note_observing();
  testifying_.release();
  testify();
}

void Observations::testify() {
  const PodView& view = context_.roster->view(pod_);
  // It would be dropped, and a ring is slow to repeat itself.
  if (has_ring(view) && !context_.post.shares_view(leader_of(view).id)) return;
  const bool is_settled = ruling_ && (!observes_ || ruling_->all_know);
  if (is_settled || !testifying_.allows(context_.now, testimony_gap(view))) return;
  LogTestimony testimony{
      .observes = observes_, .is_informed = is_informed_, .has_ruling = ruling_.has_value()};
  // Whether or not it knows of any value: all who knew may have left, or none may be left to deny
  // it.
  if (!ruling_) {
    for (const auto& [seat, log] : logs_) testimony.logs[seat] = log.view;
    testimony.history = history_;
  }
  context_.post.send(context_.roster->leader(pod_),
                     ObservationMessage{view_, std::move(testimony)});
}

void Observations::obey(const LogRuling& ruling) {
  if (!ruling_) {
    ruling_ = ruling;
    if (!ruling.is_lost) adopt(ruling);
    is_informed_ = is_informed_ || (!ruling.is_lost && !history_.empty());
    testifying_.release();
    context_.stirred = true;
  }
  if (ruling.observes) note_observing();
  ruling_->all_know = ruling_->all_know || ruling.all_know;
}

void Observations::adopt(const LogRuling& ruling) {
  if (ruling.sources.empty()) {
    logs_.clear();
    for (const Seat seat : duties_) {
      logs_[seat].view = view_;
      feed_partner(seat, 0);
    }
  }
  for (const auto& [seat, source] : ruling.sources) {
    if (source != context_.self.id || !logs_.contains(seat)) continue;
    if (occupies(seat)) {
      logs_[seat].view = view_;
      feed_partner(seat, std::nullopt);
    } else {
      feeds_.try_emplace(seat, context_, view_, seat, context_.roster->occupant(seat),
                         std::nullopt);
    }
  }
}

void Observations::feed_partner(Seat seat, std::optional<std::uint64_t> held) {
  const std::vector<Member> holders = context_.roster->holders(seat);
  if (!occupies(seat) || holders.size() < 2) return;
  feeds_.try_emplace(seat, context_, view_, seat, holders.back(), held);
}

void Observations::ship() {
  for (auto& [seat, feed] : feeds_) {
    if (const auto log = logs_.find(seat); log != logs_.end()) feed.ship(log->second);
  }
}

void Observations::keep(const Contact& from, LogShipment shipment) {
  const Seat seat = shipment.seat;
  if (std::ranges::count(duties_, seat) == 0) return;
  std::map<Seat, HeldLog>& logs = has_log(seat) ? logs_ : arriving_;
  if (shipment.is_first && (!logs.contains(seat) || logs[seat].end() < shipment.part.first))
    logs[seat] = HeldLog(view_, shipment.part);
  LogReceipt receipt{seat, shipment.attempt};
  if (logs.contains(seat)) {
    if (!shipment.part.entries.empty() && !has_log(seat)) last_arrival_ = context_.now;
    logs[seat].extend(std::move(shipment.part));
    receipt.end = logs[seat].end();
  } else if (!ruling_) {
    return;  // which may yet give it an empty log
  }
  if (!has_log(seat) && receipt.end >= shipment.whole_at) {
    logs_[seat] = std::move(arriving_.extract(seat).mapped());
    feed_partner(seat, std::nullopt);
    context_.stirred = true;
  }
  context_.post.send(from, ObservationMessage{view_, receipt});
}

bool Observations::has_log(Seat seat) const {
  const auto log = logs_.find(seat);
  return log != logs_.end() && log->second.view == view_;
}

bool Observations::is_whole() const {
  if (!context_.settings.protect) return true;
  return ruling_ && std::ranges::all_of(duties_, [&](Seat seat) { return has_log(seat); });
}

void Observations::trim(const Save& base, bool copies_whole) {
  constexpr int kMostDroppedAtOnce = 100'000;
  if (copies_whole) {
    std::erase_if(logs_, [&](const auto& entry) { return entry.second.view < view_; });
    history_.erase(history_.begin(), history_.lower_bound(view_));
  }
  for (auto& [seat, log] : logs_) {
    for (int left = kMostDroppedAtOnce; left > 0 && !log.entries().empty(); --left) {
      const from_worker::Observed& observed = log.entries().front().observed;
      const bool may_be_a_cause = !observed.is_derived && observed.position[kJobLevel].superstep >=
                                                              context_.decisions.recorded;
      if (may_be_a_cause || observed.position.ordinal() >= base.position.ordinal()) break;
      log.drop_first();
      log.floor = base.position.ordinal();
    }
  }
}

std::optional<ObservedByRank> Observations::recall(Seat seat, const Save& start) {
  if (!context_.settings.protect) return ObservedByRank{};
  if (ruling_ && ruling_->is_lost) {
    context_.conclude(
        Outcome::kHalted,
        fmt::format("pod {} lost both copies of what it may have observed", index(pod_)));
  }
  // Above the floor, a line has come to count since, and the pod is about to jump ahead to it.
  if (!ruling_ || !has_log(seat) || logs_[seat].floor > start.position.ordinal())
    return std::nullopt;
  ObservedByRank values;
  for (const auto& [rank, observed] : logs_[seat].entries()) {
    if (observed.position.ordinal() >= start.position.ordinal()) values[rank].push_back(observed);
  }
  return values;
}

bool Observations::is_arriving() const {
  if (!ruling_) return false;
  if (!arriving_.empty() && context_.now - last_arrival_ < kHeartbeat) return true;
  const PodView& view = context_.roster->view(pod_);
  const auto sends_one = [&](const Member& member) {
    return context_.post.waits().has_inflow(member.address) &&
           std::ranges::any_of(ruling_->sources, [&](const auto& source) {
             return source.second == member.id && occupies(source.first) && !has_log(source.first);
           });
  };
  return std::ranges::any_of(view.seats, sends_one) ||
         std::ranges::any_of(former_members(view), sends_one);
}

bool Observations::is_held(Seat seat, std::uint64_t log_end) const {
  if (log_end <= logs_.at(seat).first()) return true;
  const auto feed = feeds_.find(seat);
  return ruling_->all_know && (feed == feeds_.end() || feed->second.held() >= log_end);
}

bool Observations::takes(Rank rank, FromWorker& message) {
  auto* observed = std::get_if<from_worker::Observed>(&message);
  if (observed != nullptr) context_.post.note_observing();
  if (!context_.settings.protect) return observed != nullptr;
  const Seat seat = context_.seating.seat_of(rank);
  if (observed != nullptr) {
    logs_.at(seat).add({rank, std::move(*observed)});
    note_observing();
    ship();
    return true;
  }
  if (!observes_ || !keeps_its_turn(message)) return false;
  const std::uint64_t log_end = logs_.at(seat).end();
  // The worker's exit must not overtake its last word, which tells nobody of a value.
  const bool is_last = std::holds_alternative<from_worker::Done>(message);
  if (!waiting_.contains(seat) && (is_last || is_held(seat, log_end))) return false;
  waiting_[seat].push_back({{rank, std::move(message)}, log_end});
  return true;
}

std::vector<input::WorkerSaid> Observations::take_back(Seat seat) {
  std::vector<input::WorkerSaid> held;
  for (Waiting& one : waiting_[seat]) held.push_back(std::move(one.said));
  waiting_.erase(seat);
  return held;
}

bool Observations::has_kept_log(Seat seat) const {
  const std::map<Seat, MachineId>& sources = ruling_.value().sources;
  return sources.empty() ? !had_observed_ : sources.at(seat) == context_.self.id;
}

std::optional<input::WorkerSaid> Observations::release() {
  for (auto& [seat, queue] : waiting_) {
    if (!is_held(seat, queue.front().log_end)) continue;
    input::WorkerSaid said = std::move(queue.front().said);
    queue.pop_front();
    if (queue.empty()) waiting_.erase(Seat(seat));
    return said;
  }
  return std::nullopt;
}

}  // namespace polder
