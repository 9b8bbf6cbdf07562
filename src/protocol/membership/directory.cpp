#include "protocol/membership/directory.hpp"

#include <algorithm>

#include "model/codec.hpp"
#include "protocol/context.hpp"
#include "protocol/leaders/pod_tree.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

// A new view is mostly heard of from its members, so looking for one on mere silence can be slow.
constexpr Duration kDoubtEvery = 1s;

// For a spare that has had no reason to think that a pod could not reach it.
constexpr Duration kCheckSeenEvery = 10s;

// With more pods than this to look up, one listing of them all is quicker.
constexpr std::size_t kMostSingleLookups = 16;

}  // namespace

std::map<std::string, std::string> entries_of(Plan plan, const Seating& seating,
                                              std::size_t watched_pods) {
  const std::size_t pods = plan.views.size();
  std::map<std::string, std::string> entries;
  std::map<std::string, Roll> pages;
  for (const Pod pod : seating.pods()) {
    if (index(pod) < watched_pods) continue;
    Opening opening{std::move(plan.views[index(pod)]), plan.origins[index(pod)], {}};
    for (const Seat seat : seating.seats(pod)) {
      opening.origin_holders.insert(plan.origin_holders.extract(seat));
    }
    if (auto part = plan.fallback.parts.extract(pod)) opening.fallback = std::move(part.mapped());
    for (const Member& member : opening.view.seats) {
      pages[keys::roll(member.id, pods)][member.id] = pod;
    }
    entries[keys::opening(pod)] = encode(opening).header;
  }
  for (const auto& [key, page] : pages) entries[key] = encode(page).header;
  plan.views.resize(std::min(pods, watched_pods));
  plan.origins.resize(plan.views.size());
  entries[keys::kPlan] = encode(plan).header;
  return entries;
}

void Directory::begin(Plan& plan, std::optional<std::size_t> host_number) {
  watched_pods_ = plan.views.size();
  watched_origins_ = plan.origins;
  common_origin_ = {{kJobLevel, plan.superstep},
                    {std::vector<Progress>(context_.settings.shape.depth())}};
  common_origin_.position[kJobLevel].superstep = plan.superstep;
  context_.roster.emplace(context_.seating, std::exchange(plan.views, {}));
  appointment_ = context_.roster->pod_of(context_.self.id);
  has_read_roll_ = unwatched_count() == 0;
  const auto dealt = static_cast<Pod>(host_number.value_or(0) % context_.seating.pods().count);
  if (needs_roll() && !knows(dealt)) likeliest_pod_ = dealt;
  // So one round trip brings all that it needs to take its seat.
  if (!likeliest_pod_ || host_number >= context_.settings.machines) return;
  for (const Pod pod : surroundings(dealt, context_.settings.shape)) knows(pod);
}

std::size_t Directory::unwatched_count() const {
  return context_.seating.pods().count - watched_pods_;
}

std::string Directory::view_key(Pod pod) const { return keys::view(pod, watches(pod)); }

const Save& Directory::origin(Pod pod) const {
  if (watches(pod)) return watched_origins_[index(pod)];
  const auto found = followed_.find(pod);
  return found != followed_.end() && found->second.origin ? *found->second.origin : common_origin_;
}

bool Directory::is_current(Pod pod) const {
  const Followed& followed = followed_.at(pod);
  return followed.origin && context_.roster->view(pod).number >= followed.rumoured;
}

bool Directory::follow(Pod pod) {
  if (followed_.try_emplace(pod).second) {
    behind_.insert(pod);
    context_.stirred = true;
  }
  return !behind_.contains(pod) || is_current(pod);
}

bool Directory::knows_all() {
  bool all = true;
  for (const Pod pod : context_.seating.pods()) all = knows(pod) && all;
  return all;
}

void Directory::send(Seat to, LetterBody message, Lane lane, std::optional<Seat> from) {
  dispatch({to, std::move(message), lane, false, from});
}

void Directory::ask(Seat to, LetterBody message, std::optional<Seat> from, Router::Corner corner) {
  dispatch({to, std::move(message), Lane::kStep, true, from, corner});
}

void Directory::dispatch(Held letter) {
  if (!knows(context_.seating.pod_of(letter.to))) return held_.push_back(std::move(letter));
  const Member& occupant = context_.roster->occupant(letter.to);
  const Contact contact =
      letter.from ? context_.router.route(*letter.from, letter.to, occupant, letter.corner)
                  : Contact(occupant);
  if (letter.asks) return context_.post.ask(contact, std::move(letter.message));
  context_.post.send(contact, std::move(letter.message), letter.lane);
}

void Directory::hear_of(Pod pod, ViewNumber number) {
  const auto found = followed_.find(pod);
  if (found == followed_.end() || number <= found->second.rumoured) return;
  found->second.rumoured = number;
  behind_.insert(pod);
  context_.stirred = true;
}

void Directory::doubt(Pod pod) {
  if (followed_.contains(pod)) doubted_.insert(pod);
}

void Directory::take(const StoreEntry& entry, std::vector<ViewNews>& views) {
  const MachineId self = context_.self.id;
  if (entry.key == keys::seen(self)) {
    is_enlisted_ = true;
    if (!entry.value.empty()) views.push_back(decode<ViewNews>(entry.value));
    return;
  }
  if (!entry.key.starts_with(keys::kPods)) {
    const auto page = decode<Roll>(entry.value);
    if (page.contains(self)) appoint(page.at(self));
    return;
  }
  const Pod pod = keys::pod_in(entry.key);
  const auto followed = followed_.find(pod);
  if (followed == followed_.end()) return;
  if (keys::is_view(entry.key)) {
    views.push_back({pod, decode<PodView>(entry.value)});
  } else if (!followed->second.origin) {
    auto opening = decode<Opening>(entry.value);
    followed->second.origin = std::move(opening.origin);
    context_.plan->origin_holders.merge(opening.origin_holders);
    context_.plan->fallback.parts.try_emplace(pod, std::move(opening.fallback));
    views.push_back({pod, std::move(opening.view)});
  }
}

std::vector<ViewNews> Directory::receive(const input::StoreListed& listing) {
  std::vector<ViewNews> views;
  if (listing.prefix == asked_) {
    asked_.reset();
    asking_.release();
  } else if (!listing.prefix.starts_with(keys::kPods)) {
    return views;
  }
  waiting_ = {};
  has_read_roll_ |= listing.prefix == keys::roll(context_.self.id, context_.seating.pods().count);
  for (const StoreEntry& entry : listing.entries) take(entry, views);
  return views;
}

// The machine's own pod comes first, as its recovery may be waiting.
std::optional<std::string> Directory::next_prefix() {
  // A whole block asks for that at once, so its envoys merge the calls.
  if (likeliest_pod_) return keys::pod(*std::exchange(likeliest_pod_, std::nullopt));
  if (needs_roll()) return keys::roll(context_.self.id, context_.seating.pods().count);
  std::set<Pod> due = behind_;
  due.insert(doubted_.begin(), doubted_.end());
  if (due.empty()) return std::nullopt;
  const bool own = appointment_ && due.contains(*appointment_);
  if (!own && due.size() > kMostSingleLookups) {
    doubted_.clear();
    return keys::kPods;
  }
  const Pod pod = own ? *appointment_ : *due.begin();
  doubted_.erase(pod);
  return followed_.at(pod).origin ? view_key(pod) : keys::pod(pod);
}

void Directory::think() {
  if (!context_.plan) return;
  for (Held& letter : std::exchange(held_, {})) dispatch(std::move(letter));
  std::erase_if(behind_, [&](Pod pod) { return is_current(pod); });
  const bool doubts = doubting_.allows(context_.now, kDoubtEvery);
  if (doubts) {
    for (const MachineId id : context_.post.unanswered_for(context_.settings.dead_after)) {
      if (const std::optional<Pod> pod = context_.roster->pod_of(id)) doubt(*pod);
      checking_seen_.release();
    }
  }
  if (!asked_) asked_ = next_prefix();
  // A pod may have seated this spare, and given it up again, without ever reaching it.
  if (!is_enlisted_ || context_.now < context_.dazed_until) checking_seen_.release();
  if (!asked_ && doubts && is_spare() && checking_seen_.allows(context_.now, kCheckSeenEvery))
    asked_ = keys::seen(context_.self.id);
  if (asked_ && asking_.allows(context_.now, kHeartbeat)) {
    context_.emit(effect::ListStore{*asked_});
    // A machine needs up to a dozen pods before it can take its seat.
    for (const Pod pod : behind_) {
      if (!followed_.at(pod).origin && !keys::pod(pod).starts_with(*asked_) &&
          behind_.size() <= kMostSingleLookups)
        context_.emit(effect::ListStore{keys::pod(pod)});
    }
  }

  const bool is_needed = needs_roll() || !behind_.empty();
  if (waiting_.held(context_.now, is_needed) > context_.settings.cut_off) {
    context_.time_out(fmt::format("{} could not reach the control store", context_.self.name));
  }
}

}  // namespace polder
