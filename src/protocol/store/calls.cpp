#include "protocol/store/calls.hpp"

#include <algorithm>
#include <utility>

#include "protocol/timer.hpp"

namespace polder::store {
namespace {

// The wait doubles with each attempt, so a store gets fewer calls the slower it is.
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kMostPatience = 1s;

// A large call is slow without being lost, and each repeat of it goes through the store's log.
constexpr Duration kPatiencePerByte = 8us;
constexpr Duration kMostPatienceForSize = 3s;

// A call that is not repeated may be outdated.
constexpr Duration kWantedFor = 5s;

constexpr std::uint32_t kMostOwnWrites = 64;

}  // namespace

Calls::Pending& Calls::add(std::variant<Write, Listing> request) {
  last_id_ = last_id_ + 1;
  if (const auto* write = std::get_if<Write>(&request)) {
    writes_[write->ticket] = last_id_;
  } else {
    listings_[std::get<Listing>(request).prefix] = last_id_;
  }
  return pending_[last_id_] = {.request = std::move(request), .sent = now_};
}

Calls::Pending& Calls::listing_of(const std::string& prefix) {
  const auto found = listings_.find(prefix);
  return found == listings_.end() ? add(Listing{prefix}) : pending_.at(found->second);
}

void Calls::write(Transaction transaction, Replied replied) {
  std::uint32_t free_slot = 0;
  for (auto own = writes_.lower_bound({self_}); own != writes_.end() && own->first.caller == self_;
       ++own) {
    Pending& pending = pending_.at(own->second);
    if (pending.askers.own && std::get<Write>(pending.request).transaction == transaction) {
      pending.askers.own_asked = now_;
      return;
    }
    if (own->first.slot == free_slot) ++free_slot;
  }
  if (free_slot >= kMostOwnWrites) return;
  add(Write{{self_, free_slot, ++sequence_}, std::move(transaction)}).askers = {
      .own = std::move(replied), .own_asked = now_};
}

void Calls::list(const std::string& prefix, Replied replied) {
  Pending& pending = listing_of(prefix);
  Askers& askers =
      pending.tried.empty() || pending.askers.own ? pending.askers : pending.latecomers;
  if (!askers.own) askers.own = std::move(replied);
  askers.own_asked = now_;
}

void Calls::pass_on(const std::string& from, Call call) {
  const std::pair asker(from, call.id);
  Askers* askers = nullptr;
  if (const auto* write = std::get_if<Write>(&call.request)) {
    const auto found = writes_.find(write->ticket);
    askers = found == writes_.end() ? &add(std::move(call.request)).askers
                                    : &pending_.at(found->second).askers;
  } else {
    Pending& pending = listing_of(std::get<Listing>(call.request).prefix);
    const bool is_in_time = pending.tried.empty() || pending.askers.others.contains(asker);
    askers = is_in_time ? &pending.askers : &pending.latecomers;
  }
  askers->others.insert(asker);
  askers->others_asked = now_;
}

Calls::Askers Calls::remove(CallId id) {
  Pending pending = std::move(pending_.extract(id).mapped());
  if (const auto* write = std::get_if<Write>(&pending.request)) {
    writes_.erase(write->ticket);
  } else {
    listings_.erase(std::get<Listing>(pending.request).prefix);
  }
  if (pending.latecomers.own || !pending.latecomers.others.empty())
    add(std::move(pending.request)).askers = std::move(pending.latecomers);
  return std::move(pending.askers);
}

std::function<void()> Calls::settle(Reply reply, Outbox& outbox) {
  if (!pending_.contains(reply.id)) return {};
  Askers askers = remove(reply.id);
  for (const auto& [address, id] : askers.others)
    outbox[address].replies.emplace_back(reply).id = id;
  if (!askers.own) return {};
  return [replied = std::move(askers.own), reply = std::move(reply)]() mutable {
    replied(std::move(reply));
  };
}

void Calls::drop_unwanted() {
  std::vector<CallId> unwanted;
  for (auto& [id, pending] : pending_) {
    Askers& askers = pending.askers;
    if (now_ - askers.own_asked > kWantedFor) askers.own = nullptr;
    if (now_ - askers.others_asked > kWantedFor) askers.others.clear();
    if (!askers.own && askers.others.empty()) unwanted.push_back(id);
  }
  for (const CallId id : unwanted) remove(id);
}

std::vector<Calls::Attempt> Calls::take_due(const Ways& ways) {
  drop_unwanted();
  std::vector<Attempt> attempts;
  for (auto& [id, pending] : pending_) {
    const std::vector<std::string>& open = pending.askers.own ? ways.for_own : ways.for_others;
    std::vector<std::string>& tried = pending.tried;
    const auto last = tried.empty() ? std::nullopt : std::optional(tried.back());
    // By the present lag, since the first answer after a cut seems to have taken as long as that.
    const Time due = pending.sent + std::max(pending.patience, 2 * ways.lag);
    if (open.empty() || (last && now_ < due && std::ranges::count(open, *last) > 0)) continue;

    auto way = std::ranges::find_if(
        open, [&](const std::string& one) { return std::ranges::count(tried, one) == 0; });
    if (way == open.end()) {
      tried.clear();
      way = open.begin();
    }
    tried.push_back(*way);
    attempts.push_back({*way, {id, pending.request}, last});
    pending.patience = std::clamp(2 * pending.patience, kLeastPatience, kMostPatience);
    pending.sent = now_ + std::min<Duration>(kPatiencePerByte * size_of(attempts.back().call),
                                             kMostPatienceForSize);
  }
  return attempts;
}

}  // namespace polder::store
