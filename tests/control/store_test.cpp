#include "control/client/member_client.hpp"
#include "control/client/member_watch.hpp"
#include "control/discovery/greeter.hpp"
#include "fleet.hpp"
#include "slow_server.hpp"

namespace polder::control {
namespace {

store::Call creation(std::uint64_t caller, const std::string& key) {
  return {store::CallId{caller},
          store::Write{{MachineId{caller}, 0, 1}, {.expect = {{key, 0}}, .put = {{key, "x"}}}}};
}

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
  KeyValueApi member(http(), address(0), locate().store);
  const auto send = [&](const Transaction& transaction, std::uint64_t sequence) {
    const std::vector<store::Call> calls{
        {{}, store::Write{{MachineId{1}, 0, sequence}, transaction}}};
    std::optional<std::vector<store::Reply>> replies;
    const auto request = member.batch(calls, [&](auto answer) { replies = answer.value(); });
    await("etcd", [&] { return replies.has_value(); });
    return replies->empty() ? std::nullopt : std::optional(replies->front().applied);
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

TEST_F(Store, SaysWhyItRefusesARequest) {
  start({0, 1, 2});
  agents_[0].control->transact({.put = {{"key", std::string(11 << 20, 'x')}}}, [](bool) {});
  await("the reason",
        [&] { return agents_[0].waiting.find("larger than max") != std::string::npos; });
}

TEST_F(Store, CallsOpenNoSecondConnectionWhileTheFirstAwaitsItsHandshake) {
  auto silent = listen_on(loop_, address(0), Service::kEtcdClients);
  MemberClient client(http(), address(0), StoreId{1}, [](const auto&) {});
  for (std::uint64_t caller = 1; caller < 8; ++caller) {
    client.call({creation(caller, "key"), {store::CallId{10 + caller}, store::Listing{"key"}}});
    loop_.run_for(1s);
  }
  silent.non_blocking(true);
  int count = 0;
  for (std::error_code none_left; silent.accept(none_left).is_open();) ++count;
  EXPECT_EQ(count, 1);
}

TEST_F(Store, AMemberThatIsSlowGetsFewCopiesOfACall) {
  SlowServer member(loop_, listen_on(loop_, address(0), Service::kEtcdClients), identity());
  member.delay = 1h;
  MemberClient client(http(), address(0), StoreId{1}, [](const auto&) {});
  const Time end = now() + 5s;
  while (now() < end) {
    client.call({creation(1, "key")});
    loop_.run_for(100ms);
  }
  EXPECT_GT(member.requests, 1);
  EXPECT_LE(member.requests, 6);
}

TEST_F(Store, AListingThatTakesSixSecondsIsAnsweredAndAskedForOnce) {
  SlowServer member(loop_, listen_on(loop_, address(0), Service::kEtcdClients), identity());
  const std::string body = grpc::framed(grpc::field(3, grpc::field(1, "")));  // an empty listing
  member.answer = fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
  member.delay = 6s;
  bool is_answered = false;
  MemberClient client(http(), address(0), StoreId{1},
                      [&](const auto& replies) { is_answered = !replies.empty(); });
  await("the listing", [&] {
    client.call({{store::CallId{1}, store::Listing{"key"}}});
    loop_.run_for(100ms);
    return is_answered;
  });
  EXPECT_EQ(member.requests, 1);
}

TEST_F(Store, CallsShareRequestsAndEachRaceAmongThemHasOneWinner) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const auto revision = [&] {
    return number(ask_etcd(0, "/v3/maintenance/status").value().at("header"), "revision");
  };
  const std::uint64_t before = revision();
  std::map<store::CallId, bool> outcomes;
  MemberClient client(http(), address(0), locate().store, [&](const auto& replies) {
    for (const store::Reply& reply : replies) outcomes[reply.id] = reply.applied;
  });
  std::vector<store::Call> calls;
  for (std::uint64_t caller = 0; caller < 200; ++caller) {
    calls.push_back(creation(caller, fmt::format("key/{}", caller / 2)));
  }
  client.call(calls);
  await("the replies", [&] { return outcomes.size() == calls.size(); });
  for (const auto& [id, applied] : outcomes)
    EXPECT_NE(applied, outcomes.at(store::CallId{index(id) ^ 1}));
  EXPECT_EQ(list(1, "key/").size(), 100);
  EXPECT_LE(revision() - before, 4);
}

TEST_F(Store, CallsThatDiedWithTheLeaderAreRepeated) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const int old_leader = leader({0, 1, 2});
  signal_etcd(old_leader, SIGSTOP);
  const int caller = (old_leader + 1) % 3;
  bool is_listed = false;
  agents_[caller].control->list("key", [&](const auto&) { is_listed = true; });
  step(caller);
  await("the listing", [&] { return is_listed; });
}

TEST_F(Store, AMachineBehindEnvoysNeedsNoJoinHostAndCanBecomeAKeeper) {
  for (int machine = 0; machine < 5; ++machine) {
    ControlOptions given = options(machine);
    for (int host = 0; host < 5; ++host) given.block.push_back(address(host));
    if (machine == 4) given.join = {address(20)};
    launch(machine, given);
  }
  await_joined();
  step(4);
  choose({2, 3, 4});
  step(0);
}

TEST_F(Store, AWatchThatFellBehindACompactionGetsTheNewest) {
  start({0, 1, 2});
  const Location location = locate();

  // The watch's own loop stands still between its first listing and the opening of its stream.
  asio::io_context slow;
  HttpClient slow_http(slow, write_identity(JobKey::load(root_ / "key").issue(), root_ / "slow"));
  std::map<std::string, std::uint64_t> heard;
  const auto hear = [&](const MemberNews& news) {
    if (heard.emplace("job/step", 0).second) slow.stop();
    for (const auto& [entry, revision] : news.changes) heard[entry.key] = entry.version;
  };
  const MemberWatch watch(slow_http, address(0), location.store, {hear, [] {}});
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
