#include "control/client/store_watch.hpp"
#include "control/discovery/greeter.hpp"
#include "fleet.hpp"
#include "slow_server.hpp"

namespace polder::control {
namespace {

class Store : public Fleet {
 protected:
  // The same calls must mean the same in memory and in etcd.
  void check_rules() {
    const std::string bytes("\0\xff=\n", 4);
    EXPECT_TRUE(transact(0, {.expect = {{"a/1", 0}}, .put = {{"a/1", bytes}, {"a/2", ""}}}));
    EXPECT_FALSE(transact(0, {.expect = {{"a/1", 1}, {"a/2", 0}}, .put = {{"job/no", "x"}}}));
    EXPECT_TRUE(transact(0, {.expect = {{"a/2", 1}}, .put = {{"a/2", ""}, {"a0", "outside"}}}));
    const auto entries = list(0, "a/");
    ASSERT_EQ(entries.size(), 2);
    EXPECT_EQ(entries[0].value, bytes);
    EXPECT_EQ(entries[1].key, "a/2");
    EXPECT_EQ(entries[1].version, 2);

    const std::string large(2 << 20, 'x');
    EXPECT_TRUE(
        transact(0, {.put = {{"job/large", large}, {"a/2", "y"}}, .erase = {"a/1", "a/2"}}));
    EXPECT_TRUE(list(0, "a/").empty());
    await("the large value", [&] { return agents_[0].heard.contains("job/large"); });
    EXPECT_TRUE(agents_[0].heard["job/large"].value == large);
    EXPECT_EQ(agents_[0].heard.size(), 1);
  }

  Location locate() {
    const Greeting own;
    Greeter greeter(http(), listen_on(loop_, address(9), Service::kGreeter),
                    write_identity(JobKey::load(root_ / "key").issue(), root_ / "greeter"), own,
                    {});
    std::optional<Greeter::Answer> answer;
    const auto request = greeter.greet(address(0), 10s, [&](auto got) { answer = got; });
    await("a greeting", [&] { return answer.has_value(); });
    return answer->greeting.value().location.value();
  }

  // Addresses that take connections and never answer.
  std::vector<std::string> silent_keepers(int count) {
    std::vector<std::string> addresses;
    for (int machine = 10; machine < 10 + count; ++machine) {
      silent_.push_back(listen_on(loop_, address(machine), Service::kEtcdClients));
      addresses.push_back(address(machine));
    }
    return addresses;
  }

  bool is_answered(StoreClient& client) {
    std::optional<bool> answered;
    client.read(client.gateway().list("key"), [&](auto reply) { answered = reply.has_value(); });
    await("the end of a call", [&] { return answered.has_value(); });
    return *answered;
  }

  std::vector<asio::ip::tcp::acceptor> silent_;
};

TEST_F(Store, KeepsItsRulesInMemory) {
  Agent& agent = agents_[0];
  agent.control = make_memory_control(
      loop_, {[&](bool founder) { agent.founder = founder; },
              [&](const StoreEntry& entry) { agent.heard[entry.key] = entry; }});
  await_joined();
  check_rules();
}

TEST_F(Store, KeepsItsRulesInEtcd) {
  start({0, 1, 2});
  check_rules();
}

TEST_F(Store, EachRaceHasOneWinner) {
  start({0, 1, 2, 3, 4, 5});
  for (std::uint64_t version = 0; version < 50; ++version) {
    std::size_t answers = 0;
    std::vector<std::string> winners;
    for (auto& [machine, agent] : agents_) {
      const std::string name = agent.member.name;
      agent.control->transact({.expect = {{"job/race", version}}, .put = {{"job/race", name}}},
                              [&, name](bool applied) {
                                ++answers;
                                if (applied) winners.push_back(name);
                              });
    }
    await("the answers and the news", [&] {
      return answers == agents_.size() &&
             all([&](Agent& agent) { return agent.heard["job/race"].version == version + 1; });
    });
    ASSERT_EQ(winners.size(), 1);
    EXPECT_TRUE(all([&](Agent& agent) { return agent.heard["job/race"].value == winners[0]; }));
  }
}

TEST_F(Store, ACopyOfATransactionRepeatsItsOutcomeAndNothingElse) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const Gateway gateway(locate().store);
  const auto send = [&](const Transaction& transaction, std::uint64_t sequence) {
    const Ticket ticket{"slot", sequence};
    const auto reply = ask_etcd(0, "/v3/kv/txn", gateway.transaction_once(transaction, ticket));
    return Gateway::outcome(reply.value(), ticket);
  };
  const Transaction create{.expect = {{"key", 0}}, .put = {{"key", "x"}}};
  EXPECT_EQ(send(create, 1), true);
  EXPECT_EQ(send(create, 1), true);
  EXPECT_EQ(send(create, 2), false);
  ASSERT_TRUE(transact(0, {.erase = {"key"}}));
  EXPECT_EQ(send(create, 2), false);
  EXPECT_EQ(send(create, 1), std::nullopt);
  EXPECT_TRUE(list(0, "key").empty());
}

TEST_F(Store, CallsOpenNoSecondConnectionWhileTheFirstAwaitsItsHandshake) {
  StoreClient client(http(), MachineId{1}, {.keeper_list = {.voters = silent_keepers(1)}});
  for (int second = 0; second < 7; ++second) {
    client.read(client.gateway().list(std::to_string(second)), [](const auto&) {});
    client.transact({.put = {{"key", std::to_string(second)}}}, [](bool) {});
    loop_.run_for(1s);
  }
  silent_.front().non_blocking(true);
  int count = 0;
  for (std::error_code none_left; silent_.front().accept(none_left).is_open();) ++count;
  EXPECT_EQ(count, 1);
}

TEST_F(Store, ACallAfterAnUnansweredOneSendsAtMostOneCopyASecond) {
  SlowServer keeper(loop_, listen_on(loop_, address(0), Service::kEtcdClients), identity());
  keeper.answer = "HTTP/1.1 503 Busy\r\nContent-Length: 0\r\n\r\n";
  keeper.delay = 0s;
  StoreClient client(http(), MachineId{1}, {.keeper_list = {.voters = {address(0)}}});
  ASSERT_FALSE(is_answered(client));
  EXPECT_GT(std::exchange(keeper.requests, 0), 1);
  ASSERT_FALSE(is_answered(client));
  EXPECT_LE(keeper.requests, 6);
}

TEST_F(Store, AKeeperThatIsSlowGetsEachReadOnceAndFewCopiesOfATransaction) {
  SlowServer keeper(loop_, listen_on(loop_, address(0), Service::kEtcdClients), identity());
  keeper.delay = 6s;
  StoreClient client(http(), MachineId{1}, {.keeper_list = {.voters = {address(0)}}});
  EXPECT_TRUE(is_answered(client));
  EXPECT_EQ(std::exchange(keeper.requests, 0), 1);

  keeper.delay = 1h;
  loop_.run_for(3s);  // so that it has forgotten the lag
  for (int repeats = 0; repeats < 50; ++repeats) {
    client.transact({.put = {{"key", "x"}}}, [](bool) {});
    loop_.run_for(100ms);
  }
  EXPECT_GT(keeper.requests, 1);
  EXPECT_LE(keeper.requests, 6);
}

// With this many silent keepers, a call ends before hedging has come round to the live one again.
TEST_F(Store, CallsThatDiedWithTheLeaderGoAgainToAKeeperThatTellsOfTheNext) {
  start({0, 1, 2});
  choose({0, 1, 2});
  Location location = locate();
  const int old_leader = leader({0, 1, 2});
  auto& voters = location.keeper_list.voters = silent_keepers(12);
  voters.insert(voters.begin(), address((old_leader + 1) % 3));
  StoreClient client(http(), MachineId{0}, location);
  ASSERT_TRUE(is_answered(client));

  signal_etcd(old_leader, SIGSTOP);
  bool applied = false;
  client.transact({.expect = {{"key", 0}}, .put = {{"key", "x"}}}, [&](bool is) { applied = is; });
  ASSERT_TRUE(is_answered(client));
  await("the transaction", [&] { return applied; });
}

// At one copy a second, the call would end before it has come to the live keeper.
TEST_F(Store, ASlowCallLongAgoDoesNotSlowTheSearchForALiveKeeper) {
  start({0, 1, 2});
  Location location = locate();
  location.keeper_list.voters = silent_keepers(5);
  StoreClient client(http(), MachineId{0}, location);
  Timer hang_up(loop_);
  hang_up.start(5s, [this] { silent_.clear(); });
  ASSERT_FALSE(is_answered(client));

  loop_.run_for(3s);
  location.keeper_list.voters = silent_keepers(5);
  location.keeper_list.voters.push_back(address(0));
  ++location.keeper_list.version;
  client.adopt(location.keeper_list);
  EXPECT_TRUE(is_answered(client));
}

TEST_F(Store, AWatchThatFellBehindACompactionGetsTheNewest) {
  start({0, 1, 2});
  const Location location = locate();

  // The watch's own loop stands still between its first listing and the opening of its streams.
  asio::io_context slow;
  HttpClient slow_http(slow, write_identity(JobKey::load(root_ / "key").issue(), root_ / "slow"));
  StoreClient client(slow_http, MachineId{1}, location);
  std::map<std::string, std::uint64_t> heard;
  const StoreWatch watch(
      client, 0s,
      {[&] { slow.stop(); }, [&](const StoreEntry& entry) { heard[entry.key] = entry.version; },
       [] {}});
  slow.run();
  for (int count = 0; count < 5; ++count) step(0);
  const Json header = ask_etcd(0, "/v3/maintenance/status").value().at("header");
  ASSERT_TRUE(ask_etcd(0, "/v3/kv/compaction", {{"revision", header.at("revision")}}));

  slow.restart();
  const auto caught_up = [&] { return slow.poll(), heard["job/step"] == steps_; };
  await("the newest", caught_up);
  step(1);
  await("later news", caught_up);
}

}  // namespace
}  // namespace polder::control
