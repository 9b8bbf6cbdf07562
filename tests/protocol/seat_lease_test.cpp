// Leases in a pod whose machines pause and are cut off at random, against a model of evictions.
#include "protocol/membership/seat_lease.hpp"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "fixtures.hpp"

namespace polder {
namespace {

constexpr int kMachines = 5;
constexpr Duration kTick = 10ms;
const Duration kDeadAfter = Settings().dead_after;

// Machine 0 leads. It and each member send each other a letter in each heartbeat.
class DrawnPod {
 public:
  explicit DrawnPod(unsigned seed) : random_(seed) {
    for (int number = 0; number < kMachines; ++number) {
      view_.seats.push_back(machine(number));
      nodes_.at(number).emplace(number, now);
      nodes_[number]->next_beat = now + draw(kHeartbeat);
    }
    run_for(1s);
  }

  Duration draw(Duration most) { return kTick * (random_() % (most / kTick + 1)); }
  int draw_machine() { return static_cast<int>(random_() % kMachines); }

  void pause(int number, Duration length) { nodes_.at(number)->wakes = now + length; }
  Time lease_end(int number) const { return nodes_.at(number)->lease.lease().end; }

  void run_for(
      Duration span, const std::function<void()>& each_tick = [] {}) {
    for (const Time end = now + span; now < end; each_tick()) {
      now += kTick;
      for (int number = 0; number < kMachines; ++number) step(number);
    }
  }

  // Since when the watchers have heard nothing of it.
  Time silent_since(int number) const {
    Time first = now;
    for (int other = 0; other < kMachines; ++other) {
      if (other != number && (other == 0 || number == 0))
        first = std::min(first, nodes_.at(other)->heard.at(number));
    }
    return first;
  }

  Time now = Time() + 1h;
  std::function<bool(int from, int to)> is_lost = [](int, int) { return false; };

 private:
  struct Node {
    Node(int number, Time now)
        : context({.shape = Shape::parse("5"), .machines = kMachines}, machine(number), now,
                  heap()) {}

    Context context;
    SeatLease lease{context};
    Time wakes;
    Time next_beat;
    std::list<std::pair<int, Duration>> inbox;
    std::array<Time, kMachines> heard{};
  };

  void step(int number) {
    Node& node = *nodes_.at(number);
    if (now < node.wakes) {
      node.context.paused_for += kTick;
      return;
    }
    node.context.now += kTick;
    for (const auto& [from, silence] : std::exchange(node.inbox, {})) {
      node.context.post.accept(
          {.from = machine(from), .to = node.context.self.id, .message = Pulse{}});
      node.heard.at(from) = now;
      if (from == 0) node.lease.note_orders(silence);
    }
    node.lease.think(view_);
    if (now < node.next_beat) return;
    node.next_beat = now + kHeartbeat;
    for (int to = 0; to < kMachines; ++to) {
      if (to != number && (to == 0 || number == 0) && !is_lost(number, to))
        nodes_.at(to)->inbox.emplace_back(number, longest_silence_in(node.context, view_));
    }
  }

  std::mt19937 random_;
  PodView view_;
  std::array<std::optional<Node>, kMachines> nodes_;
};

TEST(SeatLease, NoPausesOf200MsEndIt) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    DrawnPod pod(seed);
    std::array<Time, kMachines> may_pause{};
    pod.run_for(20s, [&] {
      const int number = pod.draw_machine();
      if (pod.now > may_pause.at(number)) {
        pod.pause(number, 200ms);
        may_pause.at(number) = pod.now + 220ms + pod.draw(300ms);
      }
      for (int one = 0; one < kMachines; ++one) ASSERT_GT(pod.lease_end(one), pod.now) << seed;
    });
  }
}

TEST(SeatLease, OutlastsAStallOfAllThatEvictsNobodyAndComesBackAfterALongerOne) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    DrawnPod pod(seed);
    for (const Duration stall : {pod.draw(kDeadAfter), Duration(1min)}) {
      for (int number = 0; number < kMachines; ++number) pod.pause(number, stall);
      pod.run_for(stall + 1s, [&] {
        for (int one = 0; one < kMachines && stall < 1min; ++one)
          ASSERT_GT(pod.lease_end(one), pod.now) << seed;
      });
      for (int one = 0; one < kMachines; ++one) ASSERT_GT(pod.lease_end(one), pod.now) << seed;
    }
  }
}

TEST(SeatLease, EndsBeforeASuccessorsBegins) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    DrawnPod pod(seed);
    pod.run_for(pod.draw(kHeartbeat));
    const std::set<int> victims{pod.draw_machine(), seed % 3 == 0 ? pod.draw_machine() : -1};
    const auto crosses = [&](int from, int to) {
      return victims.contains(from) != victims.contains(to);
    };
    const int victim = *victims.rbegin();
    if (seed % 3 == 0) pod.is_lost = crosses;
    if (seed % 3 == 1) pod.pause(victim, kDeadAfter + kHeartbeat + pod.draw(5s));
    if (seed % 3 == 2 && victim == 0) continue;  // a leader that hears is told of the new view
    if (seed % 3 == 2) pod.is_lost = [&](int from, int) { return from == victim; };

    const auto is_overdue = [&](int one) {
      return one >= 0 && pod.now - pod.silent_since(one) >= kDeadAfter;
    };
    while (std::ranges::none_of(victims, is_overdue)) pod.run_for(kTick);
    const Time evicted = pod.now;
    pod.is_lost = crosses;  // but the letters that are under way arrive
    pod.run_for(10s);
    for (const int one : victims) {
      if (one >= 0) {
        ASSERT_LE(pod.lease_end(one), evicted + kLeaseSlack) << seed;
      }
    }
  }
}

}  // namespace
}  // namespace polder
