// What is slow is not dead.
#include "control/discovery/greeter.hpp"
#include "fleet.hpp"
#include "os/process/process.hpp"
#include "slow_server.hpp"

namespace polder::control {
namespace {

class Patience : public Fleet {
 protected:
  Patience() {
    const auto wrapper = root_ / "etcd";
    std::ofstream(wrapper) << fmt::format(
        "#!/bin/sh\n[ \"$1\" = --version ] || . {}/prelude\nexec {} \"$@\"\n", root_.string(),
        find_program("etcd").string());
    permissions(wrapper, std::filesystem::perms::owner_all);
    before_each_etcd(":");
    ::setenv("PATH", (root_.string() + ":" + path_).c_str(), 1);
  }

  ~Patience() override { ::setenv("PATH", path_.c_str(), 1); }

  void before_each_etcd(const std::string& script) { std::ofstream(root_ / "prelude") << script; }

  const std::string path_ = std::getenv("PATH");
};

TEST_F(Patience, ANewKeeperMayBeSlowToStart) {
  start({0, 1, 2, 3});
  choose({0, 1, 2});
  before_each_etcd("/bin/sleep 3");
  crash(2);
  choose({0, 1, 3});
  step(3);
}

TEST_F(Patience, ANewKeeperThatCannotStartSaysWhy) {
  start({0, 1, 2, 3});
  choose({0, 1, 2});
  before_each_etcd("echo no space left on device >&2; exit 1");
  crash(2);
  for (auto& [machine, agent] : agents_) {
    agent.control->choose_keepers({agents_[0].member, agents_[1].member, agents_[3].member});
  }
  await("the reason", [&] { return agents_[3].waiting.find("needs room") != std::string::npos; });
  before_each_etcd(":");
  choose({0, 1, 3});
  step(3);
}

TEST_F(Patience, ASilentMemberThatWorksIsNotKilled) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const auto gate = root_ / "gate";
  before_each_etcd(fmt::format("until [ -e {} ]; do /bin/sleep 0.1; done", gate.string()));
  const pid_t first = etcd_pid(0);
  for (int machine : {0, 1, 2}) signal_etcd(machine, SIGKILL);
  pid_t revived = 0;
  await("the revival", [&] { return revived = etcd_pid(0), revived != 0 && revived != first; });
  loop_.run_for(18s);  // one that stood still would be killed after 16 s
  EXPECT_EQ(etcd_pid(0), revived);
  std::ofstream(gate).close();
  await("the store", [&] { return all([](Agent& agent) { return agent.control->is_healed(); }); });
}

TEST_F(Patience, AVoterThatIsSilentButWorksKeepsItsPlace) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const int busy = (leader({0, 1, 2}) + 1) % 3;
  const pid_t before = etcd_pid(busy);
  // It gets a core for a moment in every second, as on a crowded host.
  for (int second = 0; second < 6; ++second) {
    signal_etcd(busy, SIGSTOP);
    loop_.run_for(1s);
    ::kill(before, SIGCONT);
    std::this_thread::sleep_for(100us);
  }
  step(busy);
  EXPECT_EQ(etcd_pid(busy), before);
}

TEST_F(Patience, AVoterThatStandsStillIsStartedAgain) {
  start({0, 1, 2});
  choose({0, 1, 2});
  const pid_t before = etcd_pid(1);
  signal_etcd(1, SIGSTOP);
  const Time frozen = now();
  await("its successor", [&] { return etcd_pid(1) != before && etcd_pid(1) != 0; });
  EXPECT_LT(now() - frozen, 25s);  // the leader would wait for longer
  await("the store", [&] { return all([](Agent& agent) { return agent.control->is_healed(); }); });
  step(1);
}

TEST_F(Patience, ARequestThatTimesOutLeavesItsConnectionAndItsLagToTheNext) {
  SlowServer server(loop_, listen_on(loop_, address(0), Service::kGreeter), identity());
  server.delay = 1s;
  const auto is_answered = [&] {
    std::optional<HttpReply> reply;
    const std::string url = url_of(address(0), Service::kGreeter);
    const auto request = http().post(url, "{}", 100ms, [&](HttpReply given) { reply = given; });
    await("its end", [&] { return reply.has_value(); });
    await("the server", [&] { return !http().is_behind(url); });
    return reply->body.has_value();
  };
  EXPECT_FALSE(is_answered());
  EXPECT_TRUE(is_answered());
  EXPECT_EQ(server.connections, 1);
}

TEST_F(Patience, AHandshakeIsTimedApartFromItsRequest) {
  asio::io_context far_loop;
  const auto identity = write_identity(JobKey::load(root_ / "key").issue(), root_ / "far");
  const Greeting greeting{MachineId{1}, address(0)};
  HttpClient far_http(far_loop, identity);
  Greeter far(far_http, listen_on(far_loop, address(0), Service::kGreeter), identity, greeting,
              [](const Greeting&) {});
  Greeter near(http(), listen_on(loop_, address(1), Service::kGreeter), identity, greeting,
               [](const Greeting&) {});

  std::optional<Greeter::Answer> answer;
  const auto request = near.greet(address(0), 3s, [&](auto given) { answer = given; });
  while (!answer) {  // each round trip takes 2 s
    loop_.run_for(2s);
    far_loop.poll();
  }
  EXPECT_TRUE(answer->greeting);
}

}  // namespace
}  // namespace polder::control
