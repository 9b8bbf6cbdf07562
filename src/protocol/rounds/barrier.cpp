#include "protocol/rounds/barrier.hpp"

#include <algorithm>

namespace polder {
namespace {

// In a tree, whose inner seats are asked by many.
constexpr Duration kLongestGapBetweenQuestions = 1s;

}  // namespace

Barrier::Barrier(Context& context, Seat seat, Level level)
    : context_(context),
      post_(context, seat, level),
      seat_(seat),
      in_pod_(level == context.settings.shape.pod_level()),
      group_(context.seating.group(level, seat)),
      tree_(context.seating, group_, context.settings.barrier) {}

// Lines go only to the first seat, and a receiver's senders only down its own branch. With all of
// them, every seat's traffic and memory would grow with the group.
Count Barrier::share_of(Seat branch, const Count& count) const {
  Count share{
      {count.tally.claim, count.tally.wrote, count.tally.collectives, {}, count.tally.large_parts},
      {}};
  if (leads_to_first(branch)) share.tally.lines = count.tally.lines;
  for (const auto& entry : count.senders) {
    if (tree_.is_within(entry.first, branch)) share.senders.insert(entry);
  }
  return share;
}

bool Barrier::has_own(Round round) const {
  const auto found = rounds_.find(round);
  return found != rounds_.end() && found->second.below.seats.contains(seat_);
}

bool Barrier::awaits_own(Round round) const { return rounds_.contains(round) && !has_own(round); }

const Count* Barrier::total(Round round) const {
  const auto found = rounds_.find(round);
  return found != rounds_.end() && found->second.total ? &*found->second.total : nullptr;
}

void Barrier::contribute(Round round, const Count& own, bool is_closed) {
  if (round <= floor_) return;
  rounds_[round].contributed = context_.now;
  rounds_[round].is_closed = is_closed;
  add_below(round, seat_, own);
}

void Barrier::want(Round round, Duration patience, Need need) {
  if (round <= floor_) return;
  const auto [known, is_new] = wanted_.try_emplace(round, need);
  if (!is_new && need <= known->second) return;
  known->second = need;
  rounds_[round].wanted = context_.now;
  const Time due = rounds_[round].contributed.value_or(context_.now) + patience;
  rounds_[round].asking.hold_until(due);
  if (due <= context_.now) chase();
}

bool Barrier::add(Sum& sum, Seat from, const Count& count) {
  if (sum.seats.contains(from)) return false;
  if (!sum.count) {
    sum.count = count;
  } else if (const auto why = mismatch(sum.count->tally.claim, count.tally.claim)) {
    context_.conclude(Outcome::kFailed, *why);
    return false;
  } else {
    merge(sum.count->tally, count.tally);
    for (const auto& [receiver, senders] : count.senders) {
      std::ranges::copy(senders, std::back_inserter(sum.count->senders[receiver]));
    }
  }
  sum.seats.insert(from);
  return true;
}

void Barrier::add_below(Round round, Seat from, const Count& count) {
  Sum& below = rounds_[round].below;
  if (!add(below, from, count) || !is_complete(below)) return;
  if (parent_) return send_subtotal(*parent_, round);
  for (const Seat peer : above_) {
    if (peer != seat_ && (!rounds_[round].is_closed || leads_to_first(peer)))
      send_subtotal(peer, round);
  }
  add_top(round, seat_, share_of(seat_, *below.count));
}

void Barrier::add_top(Round round, Seat from, const Count& count) {
  Sum& top = rounds_[round].top;
  if (add(top, from, count) && top.seats.size() == above_.size())
    finish(round, std::move(*top.count));
}

void Barrier::finish(Round round, Count total) {
  std::optional<Count>& kept = rounds_[round].total;
  if (kept) return;
  kept = std::move(total);
  for (const Seat child : children_) {
    if (!rounds_[round].is_closed || leads_to_first(child)) send_total(child, round);
  }
}

template <class Message>
void Barrier::send(Seat to, Round round, Count count, WantCount want) {
  const std::size_t bytes = gathered_bytes(count.tally) + size_of(count.tally.lines);
  const Lane lane = lane_for_round(bytes, in_pod_);
  if (want.again || lane_for(bytes) == Lane::kStep) {
    post_.send(to, round, Message{std::move(count)}, lane);
  } else {
    post_.send(to, round, CountWasSent{want.attempt}, lane);
  }
}

void Barrier::send_total(Seat child, Round round, WantCount want) {
  send<Total>(child, round, share_of(child, *rounds_[round].total), want);
}

void Barrier::send_subtotal(Seat to, Round round, WantCount want) {
  const Count& count = *rounds_[round].below.count;
  send<Subtotal>(to, round, parent_ ? count : share_of(to, count), want);
}

// False if there is no answer yet.
bool Barrier::answer(Seat asker, Round round, WantCount wanted) {
  const State& state = rounds_[round];
  if (is_child(asker) && state.total) {
    send_total(asker, round, wanted);
  } else if (!is_child(asker) && is_complete(state.below)) {
    send_subtotal(asker, round, wanted);
  } else {
    // Or one late seat would have the whole tree ask for a total that one seat needs.
    want(round, Duration::zero(), is_tree() && !is_child(asker) ? Need::kSubtotal : Need::kTotal);
    return false;
  }
  return true;
}

bool Barrier::lacks(const State& state, Seat from) const {
  if (is_child(from)) return !state.below.seats.contains(from);
  return !state.total && !state.top.seats.contains(from);
}

void Barrier::ask(Seat whom, Round round, bool again) {
  State& state = rounds_[round];
  if (whom == seat_ || !lacks(state, whom)) return;
  std::uint32_t& attempt = state.attempts[whom];
  attempt += again ? 1 : 0;
  post_.ask(whom, round, WantCount{attempt, again});
}

void Barrier::receive(const Contact& sender, const RoundMessage& message) {
  if (message.round <= floor_) return;
  if (const auto* subtotal = std::get_if<Subtotal>(&message.body)) {
    if (is_child(message.from)) {
      add_below(message.round, message.from, subtotal->count);
    } else if (!parent_ && std::ranges::count(above_, message.from) > 0) {
      add_top(message.round, message.from, subtotal->count);
    }
  } else if (const auto* total = std::get_if<Total>(&message.body)) {
    finish(message.round, total->count);
  } else if (const auto* notice = std::get_if<CountWasSent>(&message.body)) {
    const bool is_fresh = notice->attempt == rounds_[message.round].attempts[message.from];
    if (is_fresh) ask(message.from, message.round, true);
  } else if (answer(message.from, message.round, std::get<WantCount>(message.body))) {
    context_.post.waits().repeat(sender, Wait::for_round(Wait::Kind::kCount, message));
  }
}

// While the workers start. The first round would wake the links one after another.
void Barrier::wake_links() {
  for (const std::vector<Seat>* seats : {&above_, &children_}) {
    for (const Seat seat : *seats) {
      if (seat != seat_) context_.directory.send(seat, Pulse{}, Lane::kStep);
    }
  }
}

void Barrier::chase() {
  if (!std::exchange(has_woken_links_, true) && is_tree() && !in_pod_) wake_links();
  std::erase_if(wanted_, [&](const auto& entry) {
    const auto [round, need] = entry;
    return (need == Need::kSubtotal || total(round) != nullptr) &&
           is_complete(rounds_[round].below);
  });
  for (const auto& [round, need] : wanted_) {
    State& state = rounds_[round];
    // The longer a round has stood, the likelier that somebody is late, and nothing lost.
    const Duration stood = context_.now - state.wanted;
    const Duration gap = is_tree()
                             ? std::clamp<Duration>(stood, kHeartbeat, kLongestGapBetweenQuestions)
                             : kHeartbeat;
    if (!state.asking.allows(context_.now, gap)) continue;
    for (const Seat child : children_) ask(child, round);
    if (need == Need::kSubtotal) continue;
    for (const Seat above : above_) ask(above, round);
  }
}

void Barrier::forget_after(Round round) {
  rounds_.erase(rounds_.upper_bound(round), rounds_.end());
  wanted_.erase(wanted_.upper_bound(round), wanted_.end());
}

void Barrier::trim(Round floor) {
  floor_ = std::max(floor_, floor);
  rounds_.erase(rounds_.begin(), rounds_.upper_bound(floor_));
  wanted_.erase(wanted_.begin(), wanted_.upper_bound(floor_));
}

}  // namespace polder
