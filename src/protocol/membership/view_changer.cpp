#include "protocol/membership/view_changer.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "model/codec.hpp"
#include "protocol/membership/casualties.hpp"
#include "protocol/membership/succession.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

constexpr std::size_t kCandidates = 8;

// A spare that has not answered in this time is passed over: seating a dead one costs a second.
constexpr Duration kRollCall = 300ms;

// Its first answer comes over a link that has to wake. A pod that gave up too soon would restart
// twice: with a machine in two seats, and again to seat the spare.
Duration roll_call(const Settings& settings) {
  return std::max(kRollCall, wake_time(settings) / 3);
}

// Many pods may lose a machine at once, and the keepers also have workers to run. So a list of
// spares serves for this long, unless a proposal is answered.
constexpr Duration kRelisting = 5 * kHeartbeat;

constexpr Duration kFollowUp = 5 * kHeartbeat;

// A job can run without the store, so a pod does not stand still for long just to be faster.
constexpr Duration kLongestWaitToSwap = 3s;

// How long a spare must have been free for a pod with these machines to take it.
Duration deference(const Spare& spare, const std::vector<Member>& staying) {
  const std::size_t domains = count_domains(staying);
  const bool adds_domain = std::ranges::count(staying, spare.member.domain, &Member::domain) == 0;
  // A pod on one domain stands still. Its seats are kept open for a spare that gets it going.
  if (domains < 2) return adds_domain ? Duration::zero() : Duration::max();
  if (spare.is_kept_out) return Duration::max();
  return adds_domain && domains < kDomains ? kDeference : 2 * kDeference;
}

// Prefers one that adds a failure domain to the pod.
std::optional<Member> take_spare(std::vector<Spare>& spares, const std::vector<Member>& staying,
                                 Duration head_start) {
  auto chosen = spares.end();
  const auto shared = [&](const Spare& spare) {
    return std::ranges::count(staying, spare.member.domain, &Member::domain) > 0;
  };
  for (auto spare = spares.begin(); spare != spares.end(); ++spare) {
    if (spare->free + head_start < deference(*spare, staying)) continue;
    if (chosen == spares.end() || (shared(*chosen) && !shared(*spare))) chosen = spare;
  }
  if (chosen == spares.end()) return std::nullopt;
  Member member = std::move(chosen->member);
  spares.erase(chosen);
  return member;
}

// Only a leader finds that the rest of its domain went with the lost one. So each dead successor
// would cost a view.
std::vector<Member> successors_to(const Member& leader, const std::vector<Member>& staying) {
  std::vector<Member> apart = staying;
  std::erase_if(apart, [&](const Member& member) { return member.domain == leader.domain; });
  return apart.empty() ? staying : apart;
}

// Its machine takes another seat if it would have none left.
void move_elsewhere(std::size_t seat, std::vector<Member>& seats) {
  const auto other = std::find_if(seats.rbegin(), seats.rend(), [&](const Member& member) {
    return member.domain != seats[seat].domain;
  });
  if (other == seats.rend()) return;
  const Member former = std::exchange(seats[seat], *other);
  if (!includes(seats, former.id)) *other = former;
}

}  // namespace

PodView next_view(const PodView& view, const Change& change, std::vector<Spare> spares,
                  bool is_another_stranded) {
  PodView next{view.number + 1, view.seats,
               change.drained,  view.rollbacks + (change.fault.empty() ? 0 : 1),
               view.casualties, change.fault};
  if (change.casualty) remember(*change.casualty, next);
  next.evicted = change.evicted;
  next.swap = change.swap.value_or(Swap{view.swap.in_a_row});
  std::vector<Member> staying = machines_of(view);
  std::erase_if(staying, [&](const Member& member) {
    return includes(change.evicted, member.id) || member == change.drained;
  });
  const auto fill = [&](std::size_t seat, Duration head_start) {
    const std::optional<Member> spare = take_spare(spares, staying, head_start);
    if (spare) next.seats[seat] = staying.emplace_back(*spare);
    return spare.has_value();
  };
  for (std::size_t seat = 0; seat < next.seats.size(); ++seat) {
    if (includes(staying, next.seats[seat].id)) continue;
    if (!fill(seat, is_another_stranded ? Duration::zero() : 2 * kDeference) && !staying.empty()) {
      const bool has_lost_leader = seat == 0 && includes(change.evicted, view.seats.front().id);
      next.seats[seat] = least_loaded(
          next, seat, has_lost_leader ? successors_to(view.seats.front(), staying) : staying);
    }
  }
  for (std::size_t seat = next.seats.size(); seat-- > 0 && !spares.empty();) {
    if (std::ranges::count(next.seats, next.seats[seat].id, &Member::id) > 1) fill(seat, {});
  }
  if (change.hung_seat) move_elsewhere(*change.hung_seat, next.seats);
  return next;
}

// The first listing would find enough candidates if there were a spare for each pod that is looked
// up.
ViewChanger::ViewChanger(Context& context, Pod pod) : context_(context), pod_(pod) {
  const std::size_t pods = context.directory.unwatched_count();
  const std::size_t digits = std::bit_width(pods / (4 * kCandidates));
  prefix_ = keys::spare(context.self.id).substr(0, keys::kSpares.size() + digits);
}

void ViewChanger::scout(Duration period) {
  if (listing_.allows(context_.now, candidates_ ? period : std::min(period, kHeartbeat)))
    context_.emit(effect::ListStore{prefix_});
  if (!candidates_ || !calling_.allows(context_.now, kHeartbeat)) return;
  for (const Member& spare : *candidates_) context_.post.ask(spare, Pulse{});
}

void ViewChanger::receive(const input::StoreListed& listing) {
  if (listing.prefix != prefix_) return;
  store_answered_ = context_.now;
  std::vector<Member> spares;
  std::vector<Member> silent;
  for (const StoreEntry& entry : listing.entries) {
    auto spare = decode<Member>(entry.value);
    const Post& post = context_.post;
    const bool dead =
        post.is_gone(spare.id) || post.unanswered(spare.id) > 3 * roll_call(context_.settings);
    if (!context_.roster->pod_of(spare.id)) (dead ? silent : spares).push_back(std::move(spare));
  }
  // The link to a host that has just come back may still have been that to its last life.
  if (!silent.empty() && recalling_.allows(context_.now, kRelisting / 2))
    context_.post.ask(silent[recalled_++ % silent.size()], Pulse{});
  if (spares.size() < kCandidates && prefix_ != keys::kSpares) {
    prefix_.pop_back();
    return listing_.release();
  }
  put_own_choice_first(spares);
  spares.resize(std::min(spares.size(), kCandidates));
  if (candidates_ == spares) return;
  candidates_ = std::move(spares);
  std::erase_if(first_listed_,
                [&](const auto& entry) { return !includes(*candidates_, entry.first); });
  for (const Member& spare : *candidates_) first_listed_.try_emplace(spare.id, context_.now);
  listed_ = context_.now;
  calling_.release();
}

// Two pods that want the same spare cost one of them another round at the store. So each begins at
// its own place in the list, and keeps to that spare while others take theirs.
void ViewChanger::put_own_choice_first(std::vector<Member>& spares) const {
  if (spares.empty()) return;
  std::ranges::sort(spares, {}, &Member::id);
  const bool had_one = candidates_ && !candidates_->empty();
  auto first = had_one ? std::ranges::find(spares, candidates_->front()) : spares.end();
  if (first == spares.end()) first = std::next(spares.begin(), index(pod_) % std::ssize(spares));
  std::ranges::rotate(spares, first);
}

std::vector<Spare> ViewChanger::live_spares() const {
  std::vector<Spare> live;
  for (const Member& spare : candidates_.value_or(std::vector<Member>{})) {
    if (context_.post.heard_within(spare.id, kRollCall) && !context_.roster->pod_of(spare.id)) {
      const bool is_kept_out = context_.post.is_kept_out(spare.id) ||
                               has_hung_since(base_, context_.roster->view(pod_), spare.address);
      live.push_back({spare, context_.now - first_listed_.at(spare.id), is_kept_out});
    }
  }
  return live;
}

bool ViewChanger::does_the_store_answer() const {
  return context_.now - store_answered_ <= kLongestWaitToSwap;
}

// A swap takes only a spare that no pod has needed.
std::vector<Spare> ViewChanger::spares_for(const Change& change) const {
  std::vector<Spare> spares = live_spares();
  if (change.drained) std::erase_if(spares, std::mem_fn(&Spare::is_kept_out));
  if (!change.swap) return spares;
  if (!does_the_store_answer()) return {};
  std::erase_if(spares,
                [&](const Spare& spare) { return spare.free < context_.settings.slow_after; });
  return spares;
}

PodView ViewChanger::draft(const Change& change) const {
  const Roster& roster = *context_.roster;
  const PodView& view = roster.view(pod_);
  PodView next = next_view(view, change, spares_for(change), roster.is_another_stranded(pod_));
  pass_on_offices(view, context_.self.id, pod_, next);
  // A machine exits as soon as no view names it, and a drained one would take its vote along.
  const auto is_kept = [&](const Member& former) {
    return !has_released_ || context_.votes(former.id);
  };
  std::ranges::copy_if(view.evicted, std::back_inserter(next.evicted), is_kept);
  if (!view.leaving || !is_kept(*view.leaving)) return next;
  if (next.leaving) next.evicted.push_back(*view.leaving);
  if (!next.leaving) next.leaving = view.leaving;
  return next;
}

void ViewChanger::prepare_to_replace(std::vector<Member> suspects, const Save& base) {
  if (suspects.empty()) return;
  scout(kRelisting);
  if (ordinal(base) == 0 || live_spares().empty() || !warning_.allows(context_.now, kHeartbeat))
    return;
  const PodView next = draft({.evicted = std::move(suspects)});
  const Range<Seat> seats = context_.seating.seats(pod_);
  for (const Seat seat : seats) {
    const Member& heir = next.seats[seats.offset(seat)];
    if (context_.roster->pod_of(heir.id)) continue;
    const Member& partner = context_.roster->partner(seat);
    context_.post.send(heir, Forewarning{Item::image(seat, base.point), partner});
  }
}

bool ViewChanger::would_leave_it_whole(const Change& change) const {
  const std::vector<Member> before = machines_of(context_.roster->view(pod_));
  const std::vector<Member> after = machines_of(draft(change));
  return after.size() >= before.size() && count_domains(before) >= kDomains &&
         count_domains(after) >= count_domains(before);
}

bool ViewChanger::would_seat_a_spare(const Change& change) const {
  if (live_spares().empty()) return false;
  const std::vector<Member>& seated = context_.roster->view(pod_).seats;
  return std::ranges::any_of(draft(change).seats,
                             [&](const Member& member) { return !includes(seated, member.id); });
}

bool ViewChanger::is_search_settled() const {
  if (!candidates_) return false;
  return !live_spares().empty() || context_.now - listed_ > roll_call(context_.settings) ||
         std::ranges::all_of(*candidates_,
                             [&](const Member& spare) { return context_.post.is_gone(spare.id); });
}

void ViewChanger::propose(const Change& change, const Save& base) {
  const bool unbroken = context_.now - std::exchange(proposed_, context_.now) < 1s;
  if (proposing_.held(context_.now, unbroken) > context_.settings.cut_off) {
    context_.time_out(fmt::format("pod {} could not reach the control store", index(pod_)));
  }
  if (!change.evicted.empty() || change.drained) {
    scout(kRelisting);
    if (!is_search_settled()) return;
  }
  if (!trying_.allows(context_.now, kHeartbeat)) return;

  const PodView& view = context_.roster->view(pod_);
  PodView next = draft(change);
  if (change.drained && includes(next.seats, change.drained->id)) return;  // its spare is gone
  const bool is_behind = view.base && ordinal(*view.base) > ordinal(base);
  next.base = is_behind ? view.base : base;
  forget_casualties_before(base, next);
  const std::string key = context_.directory.view_key(pod_);
  Transaction transaction{{{key, index(view.number)}}, {{key, encode(next).header}}, {}};
  for (const Member& member : machines_of(next)) {
    if (includes(view.seats, member.id)) continue;
    transaction.expect[keys::spare(member.id)] = 1;
    transaction.erase.push_back(keys::spare(member.id));
    transaction.put[keys::seen(member.id)] = encode(ViewNews{pod_, next}).header;
  }
  context_.emit(effect::Transact{std::move(transaction)});
  tried_ = context_.now;
  following_up_.hold_until(context_.now + kFollowUp);
}

// In a large fleet nobody would tell the pod of that view, while others that look it up go by it.
void ViewChanger::follow_up() {
  if (tried_ && context_.now - *tried_ < context_.settings.cut_off &&
      following_up_.allows(context_.now, kFollowUp)) {
    context_.directory.doubt(pod_);
  }
}

}  // namespace polder
