#include "fleet.hpp"

namespace polder::control {
namespace {

struct Fault {
  const char* name;
  int signal;
  bool leader;
  Duration noticed_after;
};

void PrintTo(const Fault& fault, std::ostream* out) { *out << fault.name; }

class Failover : public Fleet, public testing::WithParamInterface<Fault> {};

TEST_P(Failover, TheNewsReachesEveryAgentAndTheMemberIsReplaced) {
  start({0, 1, 2, 3, 4, 5});
  choose({0, 1, 2});
  step(3);
  const int victim = (leader({0, 1, 2}) + (GetParam().leader ? 0 : 1)) % 3;
  signal_etcd(victim, GetParam().signal);
  loop_.run_for(GetParam().noticed_after);

  Time start_time = now();
  step(3);
  report(GetParam().name, start_time);

  start_time = now();
  Machines keepers{0, 1, 2, 4};
  keepers.erase(victim);
  choose(keepers);
  report("replaced", start_time);
  step(victim);
}

INSTANTIATE_TEST_SUITE_P(, Failover,
                         testing::Values(Fault{"LeaderKilled", SIGKILL, true, 0ms},
                                         Fault{"LeaderFrozen", SIGSTOP, true, 0ms},
                                         Fault{"LeaderFrozenAndNoticed", SIGSTOP, true, 800ms},
                                         Fault{"FollowerKilled", SIGKILL, false, 0ms},
                                         Fault{"FollowerFrozen", SIGSTOP, false, 0ms}),
                         testing::PrintToStringParamName());

using Keepers = Fleet;

TEST_F(Keepers, ShortPausesCostNoMemberAndRepeatNoWrite) {
  start({0, 1, 2, 3});
  choose({0, 1, 2});
  for (int machine : {0, 1, 2}) {
    const pid_t before = etcd_pid(machine);
    signal_etcd(machine, SIGSTOP);
    Timer pause(loop_);
    bool woken = false;
    pause.start(200ms, [&] { signal_etcd(machine, SIGCONT), woken = true; });
    EXPECT_TRUE(transact(3, {.put = {{"blind", "x"}}}));
    await("the pause", [&] { return woken; });
    loop_.run_for(500ms);
    EXPECT_EQ(etcd_pid(machine), before);
  }
  EXPECT_EQ(list(3, "blind").at(0).version, 3);
}

TEST_F(Keepers, AMemberThatDiesUnderALiveAgentComesBackAsANewOne) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const auto member = [&]() -> std::uint64_t {
    const auto status = ask_etcd(1, "/v3/maintenance/status");
    return status ? number(status->at("header"), "member_id") : 0;
  };
  const std::uint64_t before = member();
  signal_etcd(1, SIGKILL);
  step(0);
  choose({0, 1, 2});
  EXPECT_NE(member(), before);
  crash(0);
  step(1);
}

TEST_F(Keepers, MembersThatAllDieUnderLiveAgentsComeBackWithEveryWrite) {
  start({0, 1, 2, 3});
  choose({0, 1, 2});
  for (const Machines& victims : {Machines{0, 2}, Machines{0, 1, 2}}) {
    step(3);
    for (int machine : victims) signal_etcd(machine, SIGKILL);
    await("the loss to show", [&] { return agents_[1].control->is_down(); });
    await("the store", [&] {
      return all(
          [](Agent& agent) { return agent.control->is_healed() && !agent.control->is_down(); });
    });
  }
  step(3);
}

TEST_F(Keepers, AMemberWhoseDataIsGoneIsNeverRevived) {
  start({0, 1, 2});
  choose({0, 1, 2});
  for (int machine : {0, 1}) std::filesystem::remove_all(directory(machine) / "control/etcd");
  for (int machine : {0, 1}) signal_etcd(machine, SIGKILL);
  await("the loss to show", [&] { return agents_[0].control->is_down(); });
  loop_.run_for(1s);
  EXPECT_EQ(etcd_pid(0), 0);
  EXPECT_TRUE(agents_[2].control->is_down());
}

TEST_F(Keepers, AreReplacedInTurnByMachinesThatComeBackWiped) {
  start({0, 1, 2, 3, 4});
  constexpr int kRing = 4;
  for (int crashes = 0; crashes < 8; ++crashes) {
    const int victim = crashes % kRing;
    const Time start_time = now();
    crash_and_wipe(victim);
    step(4);
    choose({(victim + 1) % kRing, (victim + 2) % kRing, (victim + 3) % kRing});
    report("whole again", start_time);
    start({victim});
  }
  step(0);
}

// An agent whose links and calls run only while the test turns its loop. Its member runs all the
// time.
struct Sleeper {
  explicit Sleeper(const ControlOptions& options)
      : control(loop, options,
                {[this](bool) { joined = true; },
                 [this](const StoreEntry& entry) { heard = entry.version; }, [](auto) {},
                 [](auto) {}}) {}

  asio::io_context loop;
  LinkedControl control;
  bool joined = false;
  std::uint64_t heard = 0;
};

TEST_F(Keepers, AFrozenAgentWakesToKeepersThatItNeverKnew) {
  start({0, 1, 2, 3, 4, 5, 6, 7, 8});
  Sleeper sleeper(options(9));
  await("the sleeper", [&] { return sleeper.loop.poll(), sleeper.joined; });
  choose({3, 4, 5});
  choose({6, 7, 8});
  for (int machine : {3, 4, 5}) crash(machine);
  step(0);
  await("the sleeper's news", [&] { return sleeper.loop.poll(), sleeper.heard == steps_; });
}

TEST_F(Keepers, ALeaderWhoseAgentIsFrozenIsStillReplaced) {
  Sleeper sleeper(options(0));
  for (int machine : {1, 2, 3}) launch(machine, options(machine));
  await("the sleeper", [&] { return sleeper.loop.poll(), sleeper.joined; });
  await_joined();
  await("the sleeper to lead", [&] {
    const auto status = ask_etcd(0, "/v3/maintenance/status");
    if (!status) return false;
    const Json request{{"targetID", status->at("header").at("member_id")}};
    ask_etcd(leader({0, 1, 2}), "/v3/maintenance/transfer-leadership", request);
    return leader({0, 1, 2}) == 0;
  });
  choose({1, 2, 3});
  step(3);
}

TEST_F(Keepers, AllHandOverWhileTheStoreIsInUse) {
  start({0, 1, 2, 3, 4, 5, 6});
  // A long history for the new members to catch up on.
  std::uint64_t writes = 0;
  std::function<void(bool)> write = [&](bool applied) {
    EXPECT_TRUE(applied);
    agents_[6].control->transact({.expect = {{"count", writes++}}, .put = {{"count", "x"}}}, write);
  };
  write(true);
  // In stages, since one time limit for all would be a test of the host's speed.
  for (std::uint64_t goal = 500; goal <= 6500; goal += 500) {
    await("many writes", [&] { return writes > goal; });
  }

  const Time start_time = now();
  choose({3, 4, 5});
  report("all three handed over", start_time);
  for (int machine : {0, 1, 2}) crash(machine);
  await("more writes", [&, goal = writes + 10] { return writes > goal; });
  crash(6);
  step(3);
}

}  // namespace
}  // namespace polder::control
