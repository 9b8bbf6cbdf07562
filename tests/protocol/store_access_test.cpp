// Blocks of machines that reach three keepers through their envoys, on virtual time.
#include "protocol/store/store_access.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

#include "model/memory_store.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::store {
namespace {

constexpr StoreId kStore{7};
constexpr std::size_t kBlocks = 4;
constexpr int kMachines = 32;  // machine n is in block n % 4
constexpr int kFirstKeeper = 29;

class Envoys : public testing::Test {
 protected:
  struct Machine {
    std::unique_ptr<StoreAccess> access;
    bool has_joined = false;
    bool has_searched = false;
    std::vector<std::string> heard;
    std::set<int> peers;
    std::size_t bytes_received = 0;
  };

  void start(const std::set<int>& absent = {}) {
    std::vector<std::string> hosts;
    for (int number = 0; number < kMachines; ++number) hosts.push_back(std::to_string(number));
    for (int number = 0; number < kMachines; ++number) {
      if (absent.contains(number)) continue;
      const StoreAccess::Options options{static_cast<MachineId>(number + 1), hosts[number],
                                         block_of(number, hosts, kBlocks)};
      machines_[number].access = std::make_unique<StoreAccess>(options, now_);
      if (number >= kFirstKeeper) machines_[number].access->try_store(kStore, keepers_);
    }
    announce({});
    await([&] { return all(&Machine::has_joined); });
    run_for(1s);
  }

  bool all(const std::function<bool(const Machine&)>& holds) const {
    return std::ranges::all_of(machines_, [&](const auto& one) { return holds(one.second); });
  }

  Duration await(const std::function<bool()>& condition) {
    const Time began = now_;
    while (!condition()) {
      if (now_ - began > 30s) throw std::runtime_error("waited in vain");
      step();
    }
    return now_ - began;
  }

  void run_for(Duration length) {
    await([&, end = now_ + length] { return now_ >= end; });
  }

  // Returns how long it took until the caller had its answer, and all had heard.
  Duration put(int caller, const std::string& key, const std::string& value = "x") {
    bool is_answered = false;
    machines_.at(caller).access->transact(
        {.put = {{key, value}}}, [&](bool) { is_answered = true; }, now_);
    const auto has_heard = [&](const Machine& one) {
      return std::ranges::count(one.heard, key) > 0;
    };
    return await([&] { return is_answered && all(has_heard); });
  }

  void announce(const std::vector<StoreEntry>& entries) {
    revision_ = revision_ + 1;
    std::vector<Change> changes;
    for (const StoreEntry& entry : entries) changes.push_back({entry, revision_});
    for (auto keeper = machines_.lower_bound(kFirstKeeper); keeper != machines_.end(); ++keeper) {
      keeper->second.access->take_own_news(kStore, revision_, changes);
    }
  }

  Reply serve(const Call& call) {
    ++calls_;
    const auto* write = std::get_if<Write>(&call.request);
    if (write == nullptr)
      return {call.id, false, store_.list(std::get<Listing>(call.request).prefix)};
    if (!tickets_.contains(write->ticket)) {
      const auto changes = store_.apply(write->transaction);
      tickets_[write->ticket] = changes.has_value();
      if (changes) announce(*changes);
    }
    return {call.id, tickets_[write->ticket]};
  }

  void step() {
    now_ += 1ms;
    for (const auto& [to, frame] : std::exchange(in_flight_, {})) {
      if (!machines_.contains(to)) continue;
      if (is_held_up_(to)) {
        in_flight_.emplace_back(to, frame);
        continue;
      }
      machines_[to].bytes_received += frame.header.size();
      machines_[to].access->receive(frame, now_);
    }
    for (auto& [number, machine] : machines_) {
      StoreAccess::Output output = machine.access->advance(now_);
      for (auto& [address, lane, frame] : output.letters) {
        machine.peers.insert(std::stoi(address));
        in_flight_.emplace_back(std::stoi(address), std::move(frame));
      }
      for (const Call& call : output.for_own_member) {
        Reply reply = serve(call);
        if (!loses_replies_) machine.access->take_own_reply(std::move(reply));
      }
      if (output.must_search) machine.access->try_store(kStore, keepers_);
      machine.has_searched = machine.has_searched || output.must_search;
      machine.has_joined = machine.has_joined || output.has_joined;
      for (const StoreEntry& entry : output.changes) machine.heard.push_back(entry.key);
      for (const auto& answer : output.answers) answer();
    }
  }

  const std::vector<std::string> keepers_{"29", "30", "31"};
  Time now_;
  std::map<int, Machine> machines_;
  std::deque<std::pair<int, Frame>> in_flight_;
  MemoryStore store_;
  Revision revision_{};
  std::map<Ticket, bool> tickets_;
  std::size_t calls_ = 0;
  bool loses_replies_ = false;
  std::function<bool(int)> is_held_up_ = [](int) { return false; };  // a letter to that machine
};

TEST_F(Envoys, AloneSearchForTheStoreAndEachCallsOneKeeper) {
  start();
  put(20, "job/a");
  for (const auto& [number, machine] : machines_) {
    if (number >= kFirstKeeper) continue;
    const bool is_envoy = number < 12;
    EXPECT_EQ(machine.has_searched, is_envoy) << number;
    if (!is_envoy) {
      EXPECT_EQ(machine.peers, std::set({number % 4, number % 4 + 4, number % 4 + 8}));
    }
  }
  for (const int envoy : {0, 4, 8}) {
    const std::set<int>& peers = machines_[envoy].peers;
    EXPECT_EQ(std::set(peers.lower_bound(kFirstKeeper), peers.end()), std::set{29 + envoy / 4});
  }
}

TEST_F(Envoys, AnyOfThemMayDieInSilenceAlongWithAnyKeeper) {
  for (const int envoy : {0, 4, 8}) {
    for (const int keeper : {29, 30, 31}) {
      machines_.clear();
      tickets_.clear();
      start();
      machines_.erase(envoy);
      machines_.erase(keeper);
      EXPECT_LT(put(12, "job/a"), 350ms);
      EXPECT_LT(put((envoy + 4) % 12, "job/b"), 350ms);
    }
  }
}

TEST_F(Envoys, TheNextOfTheBlockStepInWhenAllAreLost) {
  start();
  for (const int lost : {0, 4, 8, 12}) machines_.erase(lost);
  put(28, "job/a");
  EXPECT_TRUE(machines_[16].access->is_envoy());
  EXPECT_FALSE(machines_[28].access->is_envoy());
}

TEST_F(Envoys, ABlockWhoseFirstHostsNeverStartJoins) {
  start({0, 4, 8, 12});
  put(28, "job/a");
  EXPECT_FALSE(machines_[28].has_searched);
}

TEST_F(Envoys, AStoreThatIsDownDrawsNoCrowd) {
  start();
  for (const int keeper : {29, 30, 31}) machines_[keeper].access->note_own_member_lost();
  await([&] { return all([](const Machine& machine) { return machine.access->is_lost(); }); });
  run_for(10s);
  EXPECT_EQ(machines_[12].peers, std::set({0, 4, 8}));
  EXPECT_TRUE(all([](const Machine& machine) { return !machine.access->has_lost_keepers(); }));
  announce({});
  put(12, "job/a");
  EXPECT_FALSE(machines_[12].access->is_lost());
}

TEST_F(Envoys, FindThatTooFewKeepersAreLeftAlsoIfANewAgentHasTheAddressOfOne) {
  start();
  machines_.erase(29);
  for (const int keeper : {30, 31}) machines_[keeper].access->note_own_member_lost();
  run_for(10s);
  EXPECT_FALSE(machines_[0].access->has_lost_keepers());
  machines_[30].access =
      std::make_unique<StoreAccess>(StoreAccess::Options{MachineId{99}, "30"}, now_);
  EXPECT_LT(await([&] { return machines_[0].access->has_lost_keepers(); }), 3s);
}

TEST_F(Envoys, LinksThatTakeSecondsToWakeSendNoWholeBlockToTheKeepers) {
  is_held_up_ = [&](int) { return now_ < Time{} + 3s; };
  start();
  EXPECT_FALSE(machines_[16].has_searched);
}

TEST_F(Envoys, KeepersThatAnswerLateAreNotGivenUp) {
  start();
  is_held_up_ = [&](int to) {
    return to >= kFirstKeeper && (now_ - Time{}) % kFollowEvery != 1500ms;
  };
  run_for(6s);
  machines_[0].peers.clear();
  run_for(6s);
  EXPECT_EQ(std::set(machines_[0].peers.lower_bound(kFirstKeeper), machines_[0].peers.end()),
            std::set{29});
}

TEST_F(Envoys, MergeEqualListings) {
  start();
  int answers = 0;
  for (const int member : {12, 16, 20, 24, 28}) {
    machines_[member].access->list(
        "key", [&](const auto&) { ++answers; }, now_);
  }
  await([&] { return answers == 5; });
  EXPECT_LE(calls_, kEnvoys);
}

TEST_F(Envoys, NeverAnswerWithAListingFromBeforeTheQuestion) {
  start();
  machines_[12].access->list(
      "key", [](const auto&) {}, now_);
  await([&] { return calls_ == 1; });
  store_.apply({.put = {{"key", "x"}}});
  std::vector<std::size_t> sizes;
  for (const int asker : {0, 4, 8, 16, 20, 24}) {
    machines_[asker].access->list(
        "key", [&](const auto& all) { sizes.push_back(all.size()); }, now_);
  }
  await([&] { return sizes.size() == 6; });
  EXPECT_EQ(sizes, std::vector<std::size_t>(6, 1));
}

TEST_F(Envoys, AllRepeatsOfAWriteHaveOneTicketAndSlowDownToOneASecond) {
  start();
  loses_replies_ = true;
  const auto repeat_for = [&](Duration length) {
    for (const Time end = now_ + length; now_ < end; run_for(100ms)) {
      machines_[12].access->transact(
          {.put = {{"key", "x"}}}, [](bool) {}, now_);
    }
    return std::exchange(calls_, 0);
  };
  EXPECT_GT(repeat_for(3s), kEnvoys);
  EXPECT_LE(repeat_for(5s), 6 * keepers_.size());
  EXPECT_EQ(tickets_.size(), 1);
}

TEST_F(Envoys, AWriteThatIsRuledOutTravelsWithoutItsValuesAndKeepsItsOutcome) {
  start();
  const Transaction large{.expect = {{"job/a", 0}}, .put = {{"job/a", std::string(100'000, 'x')}}};
  std::map<int, bool> outcomes;
  loses_replies_ = true;
  machines_[12].access->transact(
      large, [&](bool applied) { outcomes[12] = applied; }, now_);
  await([&] { return all([](const Machine& machine) { return !machine.heard.empty(); }); });
  loses_replies_ = false;
  for (auto& [number, machine] : machines_) machine.bytes_received = 0;
  machines_[16].access->transact(
      large, [&](bool applied) { outcomes[16] = applied; }, now_);
  await([&] { return outcomes.size() == 2; });
  EXPECT_TRUE(outcomes[12] && !outcomes[16]);
  EXPECT_TRUE(all([](const Machine& machine) { return machine.bytes_received < 10'000; }));
}

TEST_F(Envoys, MergeTheNoticesOfAllMachinesIntoAFewWrites) {
  start();
  for (auto& [number, machine] : machines_)
    machine.access->announce({{"job/all", "x"}, {"job/" + std::to_string(number), "x"}});
  await([&] { return all([](const Machine& one) { return one.heard.size() == kMachines + 1; }); });
  EXPECT_LE(calls_, 12);
  EXPECT_EQ(store_.list("job/all").front().version, 1);
}

TEST_F(Envoys, ANoticeThatIsRepeatedGetsRoundADeadEnvoyAndADeadKeeper) {
  start();
  machines_.erase(0);
  machines_.erase(30);
  for (int repeat = 0; repeat < 4; ++repeat) {
    for (const int member : {12, 16, 20})
      machines_[member].access->announce({{"job/" + std::to_string(member), "x"}});
    run_for(1s);
  }
  EXPECT_TRUE(all([](const Machine& one) { return one.heard.size() == 3; }));
}

TEST_F(Envoys, HearNothingOfOffersWhichKeepersListFromMemory) {
  start();
  machines_[12].access->transact(
      {.put = {{keys::volunteer(MachineId{13}), "x"}}}, [](bool) {}, now_);
  put(12, "job/a");
  EXPECT_TRUE(all([](const Machine& one) { return one.heard.size() == 1; }));
  calls_ = 0;
  std::size_t offers = 0;
  machines_[29].access->list(
      keys::kVolunteers, [&](const auto& all) { offers = all.size(); }, now_);
  await([&] { return offers == 1; });
  EXPECT_EQ(calls_, 0);
}

TEST_F(Envoys, LargeNewsComesOnceAndInOneOrder) {
  start();
  const std::string large(600'000, 'x');
  for (const int caller : {13, 14, 15}) {
    machines_[caller].access->transact(
        {.put = {{"job/" + std::to_string(caller), large}}}, [](bool) {}, now_);
  }
  await([&] { return all([](const Machine& machine) { return machine.heard.size() == 3; }); });
  EXPECT_TRUE(all([&](const Machine& machine) { return machine.heard == machines_[0].heard; }));
  EXPECT_LT(machines_[20].bytes_received, 4 * large.size());
}

TEST(StoreCalls, AreRepeatedOnceTheLagOfACutHasPassed) {
  Time now;
  Calls calls(MachineId{1}, now);
  calls.list("spare/", [](const Reply&) {});
  ASSERT_EQ(calls.take_due({{"a"}, {}, 2s}).size(), 1U);
  now += 1s;
  EXPECT_TRUE(calls.take_due({{"a"}, {}, 2s}).empty());
  EXPECT_EQ(calls.take_due({{"a"}, {}, 1ms}).size(), 1U);
}

}  // namespace
}  // namespace polder::store
