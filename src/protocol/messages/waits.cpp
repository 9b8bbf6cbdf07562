#include "protocol/messages/waits.hpp"

#include <algorithm>

#include "model/lane.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr Duration kInflowLapses = 3 * kFlowNoticeGap;

// A link that chokes on a frame is silent for seconds, until it is dialled again.
constexpr Duration kLeastLapse = 4s;

}  // namespace

Wait Wait::for_round(Kind kind, const RoundMessage& question) {
  return {kind,
          {index(question.from), index(question.to), index(question.level), index(question.round),
           index(question.view)}};
}

Wait Wait::for_copy(Kind kind, const Item& item, std::size_t pieces_held) {
  return {kind, {index(item.kind), index(item.seat), index(item.level), item.number, pieces_held}};
}

std::string_view name_of(Wait::Kind kind) {
  constexpr std::array kNames{"the workers' messages",
                              "a boundary's tally",
                              "a read",
                              "the offer of a copy",
                              "the pieces of a copy",
                              "observed values",
                              "orders or reports",
                              "a question"};
  return kNames.at(index(kind));
}

void Waits::repeat(const Endpoint& peer, const Wait& wait) {
  waits_.try_emplace({peer.id, wait}, Repeats{peer, now_}).first->second.last = now_;
}

void Waits::note_inflow(const std::string& address) { inflows_[address] = now_; }

void Waits::note_outflow(MachineId peer) {
  outflows_[peer] = now_;
  forget(peer);
}

bool Waits::has_flow(const Endpoint& peer) const {
  return has_inflow(peer.address) || outflows_.contains(peer.id);
}

void Waits::forget(MachineId peer) {
  const auto first = waits_.lower_bound({peer, {}});
  waits_.erase(first, std::find_if(first, waits_.end(),
                                   [&](const auto& entry) { return entry.first.first != peer; }));
}

bool Waits::has_inflow(const std::string& address) const {
  const auto found = inflows_.find(address);
  return found != inflows_.end() && now_ - found->second < kInflowLapses;
}

std::vector<Waits::Stall> Waits::stalls(Duration cut_off) {
  std::erase_if(inflows_, [&](const auto& entry) { return now_ - entry.second >= kInflowLapses; });
  std::erase_if(outflows_, [&](const auto& entry) { return now_ - entry.second >= kInflowLapses; });
  std::erase_if(waits_, [&](const auto& entry) {
    const Repeats& repeats = entry.second;
    return now_ - repeats.last > std::max(kLeastLapse, cut_off / 4) ||
           inflows_.contains(repeats.peer.address);
  });
  std::vector<Stall> stalls;
  for (const auto& [key, repeats] : waits_) {
    const Duration length = repeats.last - repeats.first;
    if (length > kShortestStall && key.second.kind != Wait::Kind::kPulse)
      stalls.push_back({repeats.peer, key.second.kind, length});
  }
  return stalls;
}

std::vector<MachineId> Waits::doubted() {
  std::erase_if(doubts_, [&](const auto& entry) { return now_ - entry.second > kLeastLapse; });
  std::vector<MachineId> peers;
  for (const auto& [peer, time] : doubts_) peers.push_back(peer);
  return peers;
}

std::vector<MachineId> Waits::deaf_for(Duration span) const {
  std::vector<MachineId> deaf;
  for (const auto& [key, repeats] : waits_) {
    if (key.second.kind == Wait::Kind::kPulse && repeats.last - repeats.first > span)
      deaf.push_back(key.first);
  }
  return deaf;
}

}  // namespace polder
