// Hosts that share cores, on which each message takes its time. The costs are fitted to a run of
// 4,096 agents on 456 machines (journal/storm-of-leaders.md).
#pragma once

#include <unordered_map>
#include <vector>

#include "world/clock.hpp"

namespace polder::sim {

// Hosts go by their numbers. Each runs on the core of its number, modulo `cores`.
class Crowding {
 public:
  // A core that is further behind than this drops packets.
  static constexpr Duration kLongestQueue = 300ms;

  Crowding(const Clock& clock, std::size_t hosts, std::size_t cores, Duration message_cpu)
      : clock_(clock), message_cpu_(message_cpu), slowness_(cores, 1), busy_until_(hosts) {}

  std::size_t core_of(std::size_t host) const { return host % slowness_.size(); }
  void slow_down(std::size_t core, int times) { slowness_.at(core) = times; }

  // Has `host` send a frame to `peer`, or receive one. Returns when that is done.
  Time work(std::size_t host, std::size_t peer, std::uint64_t bytes);
  bool is_full(std::size_t host) const {
    return busy_until_.at(host) - clock_.now() > kLongestQueue;
  }
  void reset_link(std::size_t one, std::size_t other);

  // When a frame can leave. All hosts of two cores share one tunnel, which sleeps when it is idle.
  Time wake(std::size_t from, std::size_t to, Time departure, Duration delay_if_asleep);

 private:
  struct Tunnel {
    Time awake;
    Time used;
  };

  const Clock& clock_;
  Duration message_cpu_;
  std::vector<int> slowness_;                          // by core
  std::vector<Time> busy_until_;                       // by host
  std::unordered_map<std::uint64_t, Time> last_work_;  // by host and peer
  std::unordered_map<std::uint64_t, Tunnel> tunnels_;  // by pair of cores
};

}  // namespace polder::sim
