// Leases in a pod whose machines pause and are cut off at random, against a model of evictions.
#include "protocol/membership/seat_lease.hpp"

#include <gtest/gtest.h>

#include <list>
#include <random>

#include "fixtures.hpp"
#include "protocol/membership/report_timer.hpp"

namespace polder {
namespace {

constexpr Duration kTick = 10ms;
const Duration kDeadAfter = Settings().dead_after;

// Machine 0 leads. It and each member send each other a letter in each heartbeat. In a ring it
// answers the members' beats.
class DrawnPod {
 public:
  DrawnPod(unsigned seed, int size) : machines(size), random_(seed), nodes_(size) {
    for (int number = 0; number < machines; ++number) view_.seats.push_back(machine(number));
    for (int number = 0; number < machines; ++number) {
      nodes_.at(number).emplace(number, now, view_);
      nodes_[number]->next_beat = now + draw(kHeartbeat);
    }
    run_for(has_ring(view_) ? 2s : 1s);
  }

  Duration draw(Duration most) { return kTick * (random_() % (most / kTick + 1)); }
  int draw_machine() { return static_cast<int>(random_() % machines); }

  void pause(int number, Duration length) { nodes_.at(number)->wakes = now + length; }
  Time lease_end(int number) const { return nodes_.at(number)->lease.lease().end; }

  void run_for(
      Duration span, const std::function<void()>& each_tick = [] {}) {
    for (const Time end = now + span; now < end; each_tick()) {
      now += kTick;
      for (int number = 0; number < machines; ++number) step(number);
    }
  }

  // Since when the watchers have heard nothing of it. The ring leaves its leader to the deputies.
  Time silent_since(int number) const {
    Time first = now;
    for (int other = 0; other < machines; ++other) {
      const Duration reserve = 2 * nodes_.at(0)->ring->slack(machine(other).id);
      if (other != number && (other == 0 || number == 0))
        first = std::min(first, nodes_.at(other)->heard.at(number) + reserve);
    }
    return first;
  }

  const int machines;
  Time now = Time() + 1h;
  std::function<bool(int from, int to)> is_lost = [](int, int) { return false; };

 private:
  struct Node {
    Node(int number, Time now, const PodView& view)
        : context({.shape = Shape::parse(std::to_string(view.seats.size())),
                   .machines = view.seats.size()},
                  machine(number), now, heap()),
          heard(view.seats.size(), now) {
      context.roster.emplace(context.seating, std::vector{view});
      timer.emplace(context, Pod{0}, ring.emplace(context, Pod{0}));
    }

    Context context;
    std::optional<Ring> ring;
    std::optional<ReportTimer> timer;
    SeatLease lease{context};
    Time wakes;
    Time next_beat;
    std::list<std::pair<int, Orders>> inbox;  // of a report, `answers` is when it was sent
    std::vector<Time> heard;
  };

  void send(int from, int to, std::optional<Duration> answers) {
    const Node& node = *nodes_.at(from);
    if (to == from || is_lost(from, to)) return;
    const Duration silence = from == 0 ? longest_silence_in(node.context, view_, *node.ring) : 0s;
    nodes_.at(to)->inbox.emplace_back(from, Orders{.longest_silence = silence, .answers = answers});
  }

  void step(int number) {
    Node& node = *nodes_.at(number);
    if (now < node.wakes) {
      node.context.paused_for += kTick;
      return;
    }
    node.context.now += kTick;
    const auto inbox = std::exchange(node.inbox, {});
    for (const auto& [from, letter] : inbox) {
      node.context.post.accept(
          {.from = machine(from), .to = node.context.self.id, .message = Pulse{}});
      node.heard.at(from) = now;
      if (from == 0) node.lease.note_orders(letter);
    }
    node.lease.think(view_, *node.ring);
    for (const auto& [from, letter] : inbox) {
      if (number == 0 && letter.answers) send(0, from, letter.answers);
    }
    if (node.ring->includes(machine(number).id)) {
      if (node.timer->is_due(false, false, false)) send(number, 0, now.time_since_epoch());
      return;
    }
    if (now < node.next_beat) return;
    node.next_beat = now + kHeartbeat;
    for (int to = 0; to < machines; ++to) {
      if ((to == 0 || number == 0) && !node.ring->includes(machine(to).id))
        send(number, to, std::nullopt);
    }
  }

  std::mt19937 random_;
  PodView view_;
  std::vector<std::optional<Node>> nodes_;
};

// A pod's size, and by how much fewer seeds are drawn for it.
class SeatLeaseIn : public testing::TestWithParam<std::pair<int, unsigned>> {
 protected:
  const int machines_ = GetParam().first;
  unsigned seeds(unsigned most) const { return most / GetParam().second; }
};

INSTANTIATE_TEST_SUITE_P(Pods, SeatLeaseIn, testing::Values(std::pair(5, 1U), std::pair(64, 10U)));

TEST_P(SeatLeaseIn, NoPausesOf200MsEndIt) {
  for (unsigned seed = 0; seed < seeds(100); ++seed) {
    DrawnPod pod(seed, machines_);
    std::vector<Time> may_pause(machines_);
    pod.run_for(20s, [&] {
      const int number = pod.draw_machine();
      if (pod.now > may_pause.at(number)) {
        pod.pause(number, 200ms);
        may_pause.at(number) = pod.now + 220ms + pod.draw(300ms);
      }
      for (int one = 0; one < machines_; ++one) ASSERT_GT(pod.lease_end(one), pod.now) << seed;
    });
  }
}

TEST_P(SeatLeaseIn, OutlastsAStallOfAllThatEvictsNobodyAndComesBackAfterALongerOne) {
  for (unsigned seed = 0; seed < seeds(100); ++seed) {
    DrawnPod pod(seed, machines_);
    for (const Duration stall : {pod.draw(kDeadAfter), Duration(1min)}) {
      for (int number = 0; number < machines_; ++number) pod.pause(number, stall);
      pod.run_for(stall + 1s, [&] {
        for (int one = 0; one < machines_ && stall < 1min; ++one)
          ASSERT_GT(pod.lease_end(one), pod.now) << seed;
      });
      for (int one = 0; one < machines_; ++one) ASSERT_GT(pod.lease_end(one), pod.now) << seed;
    }
  }
}

TEST_P(SeatLeaseIn, EndsBeforeASuccessorsBegins) {
  for (unsigned seed = 0; seed < seeds(2000); ++seed) {
    DrawnPod pod(seed, machines_);
    pod.run_for(pod.draw(kHeartbeat));
    const std::set<int> victims{machines_ > 5 && seed % 4 == 0 ? 0 : pod.draw_machine(),
                                seed % 3 == 0 ? pod.draw_machine() : -1};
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
    // A ring's machines fall silent at different times, and each is evicted for its own silence.
    std::map<int, Time> evicted;
    for (const int one : victims) {
      const bool is_own = machines_ > 5 && one > 0 && !victims.contains(0);
      if (one >= 0) evicted[one] = is_own ? pod.silent_since(one) + kDeadAfter : pod.now;
    }
    pod.is_lost = crosses;  // but the letters that are under way arrive
    pod.run_for(10s);
    for (const auto& [one, time] : evicted)
      ASSERT_LE(pod.lease_end(one), time + kLeaseSlack) << seed;
  }
}

}  // namespace
}  // namespace polder
