#include "world/crowding.hpp"

namespace polder::sim {
namespace {

constexpr Duration kForEachKilobyte = 20us;
constexpr Duration kHandshake = 1500us;  // on each side

// A frame that queues for this long behind another of its link shares its packet, and costs half.
constexpr Duration kMergingQueue = 20ms;

constexpr Duration kTunnelSleepsAfter = 30s;

}  // namespace

Time Crowding::work(std::size_t host, std::size_t peer, std::uint64_t bytes) {
  const Time now = clock_.now();
  Time& last = last_work_[host << 32 | peer];
  Duration cost = last > now + kMergingQueue ? message_cpu_ / 2 : message_cpu_;
  if (last == Time{}) cost += kHandshake;
  cost += kForEachKilobyte * bytes / 1000;
  // The agents of a core share it fairly, so it is the busiest that falls behind.
  int sharers = 1;
  for (std::size_t other = core_of(host); other < busy_until_.size(); other += slowness_.size())
    sharers += other != host && busy_until_[other] > now;
  Time& done = busy_until_.at(host);
  // Idle agents take a fifth of the core.
  done = std::max(done, now) + cost * slowness_[core_of(host)] * sharers * 5 / 4;
  return last = done;
}

void Crowding::reset_link(std::size_t one, std::size_t other) {
  last_work_.erase(one << 32 | other);
  last_work_.erase(other << 32 | one);
}

Time Crowding::wake(std::size_t from, std::size_t to, Time departure, Duration delay_if_asleep) {
  const auto [low, high] = std::minmax({core_of(from), core_of(to)});
  Tunnel& tunnel = tunnels_[low << 32 | high];
  if (low != high && (tunnel.used == Time{} || departure > tunnel.used + kTunnelSleepsAfter))
    tunnel.awake = departure + delay_if_asleep;
  tunnel.used = departure;
  return std::max(departure, tunnel.awake);
}

}  // namespace polder::sim
