// Agents' controls on loopback with real etcd members, all in the test's process.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <random>
#include <set>

#include "control/client/gateway.hpp"
#include "control/control.hpp"
#include "control/ports.hpp"
#include "os/net/network.hpp"

namespace polder::control {

using namespace std::chrono_literals;

// A control with the links that its agent would give it.
class LinkedControl {
 public:
  LinkedControl(asio::io_context& loop, const ControlOptions& options, ControlHandlers handlers)
      : network_(loop, JobKey::load(options.key_file),
                 {parse_address(options.self.address).value()}, heap(),
                 {[this](const Frame& frame) { control_->receive(frame); },
                  [this](const std::string& address) { control_->note_refused(address); }}) {
    handlers.transmit = std::bind_front(&Network::send, &network_);
    control_ = make_etcd_control(loop, options, std::move(handlers));
  }

  Control* get() const { return control_.get(); }

 private:
  Network network_;
  std::unique_ptr<Control> control_;
};

// Machines are numbered, and the first three are the join hosts.
class Fleet : public testing::Test {
 protected:
  using Machines = std::set<int>;

  struct Agent {
    Member member;
    std::shared_ptr<Control> control;
    std::optional<bool> founder;  // once it has joined
    std::map<std::string, StoreEntry> heard;
    std::string waiting;
    std::string failure;
    std::map<MachineId, bool> callers;
    bool was_abandoned = false;
  };

  Fleet() { JobKey::generate().save(root_ / "key"); }

  ~Fleet() override {
    agents_.clear();
    std::filesystem::remove_all(root_);
  }

  // A loopback address of this process's own, so that tests can run side by side.
  std::string address(int machine) const {
    const asio::ip::address_v4 host(0x7f400000 + ::getpid());
    return fmt::format("{}:{}", host.to_string(), 17400 + machine * kPortsPerAgent);
  }

  std::filesystem::path directory(int machine) const { return root_ / std::to_string(machine); }

  ControlOptions options(int machine) {
    return {.self = {MachineId{random_()}, std::to_string(machine), address(machine)},
            .join = {address(0), address(1), address(2)},
            .directory = directory(machine),
            .key_file = root_ / "key",
            .loopback_only = true};
  }

  void launch(int machine, const ControlOptions& options) {
    Agent& agent = agents_[machine];
    agent.member = options.self;
    const auto linked = std::make_shared<LinkedControl>(
        loop_, options,
        ControlHandlers{[&agent](bool founder) { agent.founder = founder; },
                        [&agent](const StoreEntry& entry) { agent.heard[entry.key] = entry; },
                        [&agent](const std::string& reason) { agent.waiting = reason; },
                        [&agent](const std::string& message) { agent.failure = message; },
                        [&agent](CallingHost host) { agent.callers[host.id] = host.has_job_save; },
                        {},
                        [&agent] { agent.was_abandoned = true; }});
    agent.control = {linked, linked->get()};
  }

  void await_joined() {
    await("all to join", [&] { return all([](Agent& agent) { return agent.founder; }); });
  }

  void start(const Machines& machines) {
    for (int machine : machines) launch(machine, options(machine));
    await_joined();
  }

  void crash(int machine) { agents_.erase(machine); }

  void crash_and_wipe(int machine) {
    crash(machine);
    std::filesystem::remove_all(directory(machine));
  }

  void await(const std::string& what, const std::function<bool()>& condition) {
    const Time deadline = now() + 60s;
    while (!condition()) {
      if (now() > deadline) throw std::runtime_error("waited in vain for " + what);
      loop_.run_one_for(5ms);
    }
  }

  template <class Condition>
  bool all(Condition condition) {
    return std::ranges::all_of(agents_, [&](auto& pair) { return !!condition(pair.second); });
  }

  bool transact(int machine, const Transaction& transaction) {
    std::optional<bool> applied;
    agents_.at(machine).control->transact(transaction, [&](bool answer) { applied = answer; });
    await("a transaction", [&] { return applied.has_value(); });
    return *applied;
  }

  std::vector<StoreEntry> list(int machine, const std::string& prefix) {
    std::optional<std::vector<StoreEntry>> entries;
    agents_.at(machine).control->list(prefix, [&](auto answer) { entries = std::move(answer); });
    await("a listing", [&] { return entries.has_value(); });
    return *entries;
  }

  // Succeeds only in the store that has had every earlier step. Returns once all agents have heard.
  void step(int machine) {
    ASSERT_TRUE(transact(machine, {.expect = {{"job/step", steps_}}, .put = {{"job/step", "x"}}}));
    ++steps_;
    await("the news", [&] {
      return all([&](Agent& agent) { return agent.heard["job/step"].version == steps_; });
    });
  }

  // Tells every agent, and returns once these machines, and no others, are live voters.
  void choose(const Machines& keepers) {
    std::vector<Member> members;
    for (int machine : keepers) members.push_back(agents_.at(machine).member);
    for (auto& [machine, agent] : agents_) agent.control->choose_keepers(members);
    await("the keepers", [&] {
      loop_.run_for(20ms);
      for (auto& [machine, agent] : agents_) {
        if (agent.control->keeps_store() != keepers.contains(machine)) return false;
      }
      return std::ranges::all_of(keepers, [&](int machine) {
        const auto reply = ask_etcd(machine, "/v3/cluster/member/list");
        return reply && reply->at("members").size() == keepers.size() &&
               reply->dump().find("isLearner") == std::string::npos;
      });
    });
  }

  std::optional<Json> ask_etcd(int machine, const std::string& path,
                               const Json& body = Json::object()) {
    std::optional<HttpReply> reply;
    const auto request = http().post(url_of(address(machine), Service::kEtcdClients) + path,
                                     body.dump(), 2s, [&](HttpReply done) { reply = done; });
    await("etcd", [&] { return reply.has_value(); });
    return parse_reply(*reply);
  }

  int leader(const Machines& keepers) {
    auto found = keepers.end();
    await("a leader", [&] {
      found = std::ranges::find_if(keepers, [&](int machine) {
        const auto status = ask_etcd(machine, "/v3/maintenance/status");
        return status && number(*status, "leader") == number(status->at("header"), "member_id");
      });
      return found != keepers.end();
    });
    return *found;
  }

  // Looks only among this process's children. 0 if there is none.
  pid_t etcd_pid(int machine) const {
    const std::string flag = "--data-dir=" + directory(machine).string() + "/";
    for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
      std::ifstream children(thread.path() / "children");
      for (pid_t pid = 0; children >> pid;) {
        std::string command;
        std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), command);
        if (command.find(flag) != std::string::npos) return pid;
      }
    }
    return 0;
  }

  void signal_etcd(int machine, int number) const {
    const pid_t pid = etcd_pid(machine);
    ASSERT_NE(pid, 0);
    ASSERT_EQ(::kill(pid, number), 0);
  }

  IdentityFiles identity() const {
    return write_identity(JobKey::load(root_ / "key").issue(), root_ / "tls");
  }

  HttpClient& http() {
    if (!http_) http_.emplace(loop_, identity());
    return *http_;
  }

  static void report(const std::string& what, Time start) {
    fmt::print("{}: {} ms\n", what, (now() - start) / 1ms);
  }

  std::mt19937_64 random_{std::random_device()()};
  const std::uint64_t id_ = random_();
  const std::filesystem::path root_ = [&] {
    auto path = std::filesystem::temp_directory_path() / fmt::format("polder-control-{:x}", id_);
    std::filesystem::create_directory(path);
    return path;
  }();
  asio::io_context loop_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{loop_.get_executor()};
  std::optional<HttpClient> http_;
  std::map<int, Agent> agents_;
  std::uint64_t steps_ = 0;
};

}  // namespace polder::control
