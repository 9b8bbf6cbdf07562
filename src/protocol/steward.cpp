#include "protocol/steward.hpp"

#include <algorithm>
#include <bit>

#include "model/codec.hpp"
#include "protocol/keys.hpp"

namespace polder {
namespace {

constexpr std::size_t kCandidates = 8;

// A spare that has not answered in this time is passed over: seating a dead one costs a second.
constexpr Duration kRollCall = 300ms;

// Takes the first spare that adds a failure domain to the pod, or else the first.
Member take_spare(std::vector<Member>& spares, const std::vector<Member>& staying) {
  auto chosen = std::ranges::find_if(spares, [&](const Member& spare) {
    return std::ranges::find(staying, spare.domain, &Member::domain) == staying.end();
  });
  if (chosen == spares.end()) chosen = spares.begin();
  Member spare = std::move(*chosen);
  spares.erase(chosen);
  return spare;
}

// The least loaded survivor. Among equals, the next in the ring, which holds the seat's copy.
Member least_loaded(const PodView& view, std::size_t seat, const std::vector<Member>& staying) {
  std::vector<Member> ring;
  for (std::size_t step = 1; step < view.seats.size(); ++step) {
    const Member& member = view.seats[(seat + step) % view.seats.size()];
    if (includes(staying, member.id)) ring.push_back(member);
  }
  return std::ranges::min(ring, {}, [&](const Member& member) {
    return std::ranges::count(view.seats, member.id, &Member::id);
  });
}

}  // namespace

PodView next_view(const PodView& view, const Change& change, std::vector<Member> spares) {
  PodView next{view.number + 1,
               view.seats,
               change.drained,
               view.rollbacks + (change.fault.empty() ? 0 : 1),
               change.casualty ? change.casualty : view.casualty,
               change.fault};
  std::vector<Member> staying = machines_of(view);
  std::erase_if(staying, [&](const Member& member) {
    return includes(change.evicted, member.id) || member == change.drained;
  });
  for (std::size_t seat = 0; seat < next.seats.size(); ++seat) {
    if (includes(staying, next.seats[seat].id)) continue;
    if (spares.empty()) {
      next.seats[seat] = least_loaded(next, seat, staying);
    } else {
      next.seats[seat] = staying.emplace_back(take_spare(spares, staying));
    }
  }
  // A pod that stands still for want of a second domain takes no more than that for now, since
  // another may be in the same plight.
  const bool was_alone = count_domains(machines_of(view)) < 2;
  for (std::size_t seat = next.seats.size(); seat-- > 0 && !spares.empty();) {
    if (was_alone && count_domains(staying) >= 2) break;
    if (std::ranges::count(next.seats, next.seats[seat].id, &Member::id) > 1) {
      next.seats[seat] = staying.emplace_back(take_spare(spares, staying));
    }
  }
  return next;
}

// The first listing would find enough candidates if there were a spare for each pod.
Steward::Steward(Context& context, Pod pod) : context_(context), pod_(pod) {
  const std::size_t pods = context.directory.watches_all() ? 0 : context.seating.pods().count;
  const std::size_t digits = std::bit_width(pods / (4 * kCandidates));
  prefix_ = keys::spare(context.self.id).substr(0, keys::kSpares.size() + digits);
}

void Steward::scout(Duration period) {
  if (listing_.allows(context_.now, period)) context_.emit(effect::ListStore{prefix_});
  if (!candidates_ || !calling_.allows(context_.now, kHeartbeat)) return;
  for (const Member& spare : *candidates_) context_.post.ask(spare, Pulse{});
}

void Steward::receive(const input::StoreListed& listing) {
  if (listing.prefix != prefix_) return;
  std::vector<Member> spares;
  for (const StoreEntry& entry : listing.entries) {
    auto spare = decode<Member>(entry.value);
    const Post& post = context_.post;
    const bool dead = post.is_gone(spare.id) || post.unanswered(spare.id) > 3 * kRollCall;
    if (!dead && !context_.roster->pod_of(spare.id)) spares.push_back(std::move(spare));
  }
  if (spares.size() < kCandidates && prefix_ != keys::kSpares) {
    prefix_.pop_back();
    return listing_.release();
  }
  // Pods that look at the same moment should not all want the same spare.
  std::ranges::sort(spares, {},
                    [&](const Member& spare) { return index(spare.id) ^ index(context_.self.id); });
  spares.resize(std::min(spares.size(), kCandidates));
  if (candidates_ == spares) return;
  candidates_ = std::move(spares);
  listed_ = context_.now;
  calling_.release();
}

std::vector<Member> Steward::live_spares() const {
  std::vector<Member> live;
  for (const Member& spare : candidates_.value_or(std::vector<Member>{})) {
    if (context_.post.heard_within(spare.id, kRollCall) && !context_.roster->pod_of(spare.id)) {
      live.push_back(spare);
    }
  }
  return live;
}

bool Steward::is_search_settled() const {
  if (!candidates_) return false;
  return !live_spares().empty() || context_.now - listed_ > kRollCall ||
         std::ranges::all_of(*candidates_,
                             [&](const Member& spare) { return context_.post.is_gone(spare.id); });
}

void Steward::propose(const Change& change, const Save& base) {
  const bool unbroken = context_.now - std::exchange(proposed_, context_.now) < 1s;
  if (proposing_.held(context_.now, unbroken) > context_.settings.cut_off) {
    context_.conclude(Outcome::kHalted,
                      fmt::format("pod {} could not reach the control store", index(pod_)));
  }
  if (!change.evicted.empty() || change.drained) {
    scout(kHeartbeat);
    if (!is_search_settled()) return;
  }
  if (!trying_.allows(context_.now, kHeartbeat)) return;

  const PodView& view = context_.roster->view(pod_);
  PodView next = next_view(view, change, live_spares());
  const bool is_behind = view.base && view.base->position.ordinal() > base.position.ordinal();
  next.base = is_behind ? view.base : base;
  const std::string key = context_.directory.view_key(pod_);
  Transaction transaction{{{key, index(view.number)}}, {{key, encode(next).header}}, {}};
  for (const Member& member : machines_of(next)) {
    if (includes(view.seats, member.id)) continue;
    transaction.expect[keys::spare(member.id)] = 1;
    transaction.erase.push_back(keys::spare(member.id));
    transaction.put[keys::seen(member.id)] = encode(ViewNews{pod_, next}).header;
  }
  context_.emit(effect::Transact{std::move(transaction)});
}

}  // namespace polder
