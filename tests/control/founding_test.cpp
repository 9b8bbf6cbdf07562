#include <gmock/gmock.h>

#include "control/discovery/greeter.hpp"
#include "fleet.hpp"
#include "model/errors.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::control {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Founding = Fleet;

TEST_F(Founding, JoinHostsFoundOneStoreAndLeaveNothingBehind) {
  const Time start_time = now();
  start({0, 1, 2, 3, 4});
  report("five agents joined", start_time);
  for (auto& [machine, agent] : agents_) {
    EXPECT_EQ(*agent.founder, machine < 3);
    step(machine);
  }
  choose({0, 1, 2});
  const pid_t etcd = etcd_pid(0);
  ASSERT_NE(etcd, 0);
  const Time end_time = now();
  crash(0);
  report("a keeper shut down", end_time);
  EXPECT_NE(::kill(etcd, 0), 0);
  EXPECT_FALSE(std::filesystem::exists(directory(0) / "control/etcd"));
}

TEST_F(Founding, AMajorityIsEnoughAndTheLateHostJoins) {
  const Time start_time = now();
  start({1, 2, 3});
  report("joined without the first join host", start_time);
  step(3);
  start({0});
  EXPECT_FALSE(*agents_[0].founder);
  step(0);
  choose({0, 1, 2});
}

TEST_F(Founding, OneJoinHostFoundsAloneAndGainsKeepers) {
  for (int machine : {0, 1, 2}) {
    ControlOptions own = options(machine);
    own.join = {address(0)};
    launch(machine, own);
  }
  await_joined();
  choose({0, 1, 2});
  crash(0);
  step(1);
}

TEST_F(Founding, AMinorityWaitsAndSaysForWhom) {
  launch(0, options(0));
  await("a reason", [&] { return !agents_[0].waiting.empty(); });
  EXPECT_THAT(agents_[0].waiting, HasSubstr(address(1) + " does not answer"));
  EXPECT_FALSE(agents_[0].founder.has_value());
  start({2});
  step(0);
}

TEST_F(Founding, AJoinHostHearsWhoIsCallingBeforeThereIsAStore) {
  launch(0, options(0));
  ControlOptions saved = options(3);
  saved.has_job_save = true;
  launch(3, saved);
  await("the call", [&] { return agents_[0].callers.contains(saved.self.id); });
  EXPECT_TRUE(agents_[0].callers[saved.self.id]);
  EXPECT_FALSE(agents_[0].founder.has_value());
}

TEST_F(Founding, AFounderThatDiesWhileFoundingHoldsNobodyUp) {
  for (int machine : {0, 1, 2, 3}) launch(machine, options(machine));
  await("the first member", [&] { return agents_[0].control->keeps_store(); });
  crash(0);
  await_joined();
  step(3);
}

TEST_F(Founding, WipedJoinHostsFindTheRunAfterAllItsKeepersChanged) {
  start({0, 1, 2, 3, 4, 5});
  step(0);
  choose({3, 4, 5});
  for (int machine : {0, 1, 2}) crash_and_wipe(machine);
  start({0, 1, 2});
  for (int machine : {0, 1, 2}) {
    EXPECT_FALSE(*agents_[machine].founder);
    step(machine);
  }
}

TEST_F(Founding, AnOldDiskOrAHintFindsTheRunWithoutJoinHosts) {
  start({0, 1, 2, 3, 4, 5, 6});
  choose({3, 4, 5});
  step(6);
  for (int machine : {0, 1, 2, 6}) crash(machine);
  ControlOptions hinted = options(7);
  hinted.hints = {address(4)};
  launch(7, hinted);
  start({6});
  step(6);
  step(7);
}

TEST_F(Founding, AnEndingRunTrapsNobodyAndCannotTouchTheNext) {
  start({0, 1, 2, 3, 4});
  step(0);
  agents_[3].control->close_to_newcomers();
  const auto closing = agents_.extract(3);
  const auto unaware = agents_.extract(4);
  agents_.clear();
  for (int machine : {0, 1, 2}) {
    ControlOptions own = options(machine);
    own.hints = {address(3), address(4)};
    launch(machine, own);
  }
  await_joined();

  bool answered = false;
  unaware.mapped().control->transact({.put = {{"job/old", "x"}}}, [&](bool) { answered = true; });
  loop_.run_for(1s);
  EXPECT_FALSE(answered);
  EXPECT_TRUE(list(0, "").empty());
}

TEST_F(Founding, AHostThatHasHeardOneAgentEndAloneJoinsTheRunThatGoesOn) {
  start({0, 1, 2, 3});
  agents_[3].control->close_to_newcomers();
  step(0);
  ControlOptions late = options(4);
  late.join = {address(3)};
  launch(4, late);
  await("the hearsay", [&] { return agents_[4].waiting.ends_with("is still ending a run"); });
  crash(3);
  start({3});
  step(4);
}

TEST_F(Founding, AFounderThatHasGivenUpJoinsTheStoreThatCameToLifeAfterAll) {
  // In place of two slow founders, a host shows their proposal until the third has dropped it.
  start({0, 1});
  ControlOptions third = options(3);
  third.join = {address(2), address(3), address(4), address(5)};
  const Greeting slow{
      .address = address(2),
      .phase = Phase::kWilling,
      .proposal = Proposal{agents_[0].control->store(), {third.self.id}, {address(4)}}};
  {
    asio::io_context its_loop;
    HttpClient its_http(its_loop, identity());
    bool has_signed = false, has_given_up = false;
    const Greeter greeter(its_http, listen_on(its_loop, address(2), Service::kGreeter), identity(),
                          slow, [&](const Greeting& caller) {
                            if (caller.machine != third.self.id) return;
                            has_given_up = has_signed && !caller.proposal;
                            has_signed |= caller.proposal.has_value();
                          });
    launch(3, third);
    await("it to give up", [&] {
      its_loop.poll();
      return has_given_up;
    });
  }
  start({2});
  step(3);
}

class Elders : public Fleet {
 protected:
  void launch_elder(int machine, const Machines& elders = {2, 3, 4, 5, 6},
                    bool has_archive = false) {
    ControlOptions given = options(machine);
    for (const int elder : elders) given.elders.push_back(address(elder));
    given.has_archive = has_archive;
    launch(machine, given);
  }
};

TEST_F(Elders, AMajorityFoundsWithoutTheJoinHostsAndThoseJoinLater) {
  for (int machine : {3, 4}) launch_elder(machine);
  await("a complaint", [&] { return !agents_[3].waiting.empty(); });
  EXPECT_FALSE(agents_[3].control->keeps_store());
  launch_elder(6);
  await_joined();
  EXPECT_TRUE(all([](Agent& agent) { return *agent.founder && !agent.control->is_chartered(); }));
  step(3);
  start({0, 1});
  step(0);
}

TEST_F(Elders, NobodyWaitsForOneThatHasMissedItsOwnAppointment) {
  launch_elder(3, {4, 5, 6});
  for (int machine : {4, 5}) launch_elder(machine, {3, 4, 5});
  await_joined();
  step(3);
}

TEST_F(Elders, HalfOfThemAreEnoughWithAnArchive) {
  for (int machine : {3, 4, 5}) launch_elder(machine, {0, 1, 2, 3, 4, 5}, true);
  await_joined();
  step(3);
}

TEST_F(Elders, AStoreWithoutAPlanGivesWayToOneThatHasOne) {
  ControlOptions lone = options(8);
  lone.join = {address(8)};
  launch(8, lone);
  for (int machine : {3, 4, 5}) launch_elder(machine);
  await_joined();
  ASSERT_TRUE(transact(8, {.put = {{keys::kPlan, ""}}}));

  lone = options(0);
  lone.hints = {address(8)};
  launch(0, lone);
  await("the end of the elders' store", [&] { return agents_[5].was_abandoned; });
  EXPECT_FALSE(agents_[8].was_abandoned);
}

TEST_F(Founding, AWrongKeyIsNamedAndGetsNothing) {
  start({0, 1, 2});
  ControlOptions wrong = options(3);
  wrong.key_file = root_ / "other-key";
  JobKey::generate().save(wrong.key_file);
  launch(3, wrong);
  await("a refusal", [&] { return !agents_[3].failure.empty(); });
  EXPECT_THAT(agents_[3].failure, HasSubstr("same --key"));
  crash(3);

  // A client that trusts the servers is still refused by them.
  IdentityFiles files = write_identity(JobKey::load(wrong.key_file).issue(), root_ / "other");
  files.authority = directory(0) / "control/tls" / files.authority.filename();
  http_.emplace(loop_, files);
  EXPECT_FALSE(ask_etcd(0, "/v3/maintenance/status"));
  step(0);
}

TEST_F(Founding, MistakesAreRefusedAtOnce) {
  const auto with_join = [&](std::vector<std::string> join) {
    ControlOptions own = options(0);
    own.join = std::move(join);
    return [this, own] { launch(0, own); };
  };
  EXPECT_THAT(with_join({}), ThrowsMessage<UsageError>(HasSubstr("1 to 9 hosts")));
  EXPECT_THAT(with_join({"127.0.0.1:65535"}), ThrowsMessage<UsageError>(HasSubstr("port from")));
  EXPECT_THAT(with_join({address(0), address(0)}), ThrowsMessage<UsageError>(HasSubstr("twice")));

  const std::string path = std::getenv("PATH");
  ::setenv("PATH", root_.c_str(), 1);
  EXPECT_THAT(with_join({address(0)}), ThrowsMessage<UsageError>(HasSubstr("etcd-server")));
  ::setenv("PATH", path.c_str(), 1);

  const auto taken = listen_on(loop_, address(0), Service::kEtcdPeers);
  EXPECT_THAT(with_join({address(0)}), ThrowsMessage<UsageError>(HasSubstr("free ports")));
}

TEST(Addresses, TakeTheDefaultPort) {
  EXPECT_EQ(complete_address("host7"), "host7:7400");
  EXPECT_EQ(complete_address("host7:9000"), "host7:9000");
  EXPECT_EQ(complete_address("fd00::7"), "[fd00::7]:7400");
  EXPECT_EQ(complete_address("[fd00::7]"), "[fd00::7]:7400");
  for (const char* text : {"", "a b", "host7:x", "host7:0", "host7/path"}) {
    EXPECT_THROW(complete_address(text), UsageError) << text;
  }
}

}  // namespace
}  // namespace polder::control
