#include "scale/roles.hpp"

#include <fmt/format.h>

#include "check/violation.hpp"
#include "describe.hpp"
#include "protocol/membership/failure_detector.hpp"
#include "protocol/store/store_letters.hpp"
#include "scale/fleet.hpp"
#include "scale/ring_worker.hpp"

namespace polder::sim {
namespace {

// Each holds every record, so the simulator's memory grows with the square.
constexpr std::size_t kMostMachinesThatLoad = 1024;
constexpr std::size_t kFileBytes = 120;
constexpr std::size_t kPartsBytes = 300;

std::string kind_of(const Frame& frame) {
  if (store::is_store_letter(frame)) return "store";
  const Letter letter = unseal(frame);
  const auto* round = std::get_if<RoundMessage>(&letter.message);
  return round != nullptr ? type_name(round->body) : type_name(letter.message);
}

class Fleet : Observer {
 public:
  Fleet(std::size_t machines, std::uint64_t seed, std::optional<Pod> slow_pod)
      : pods_(static_cast<std::uint32_t>(machines / kMachinesPerPod)),
        world_(seed, {.shape = {{pods_, kMachinesPerPod}}, .machines = machines},
               {.round = 500ms, .slow_pod = slow_pod},
               [](Port& port) { run_ring_worker(port, Audience::kForecast); }) {
    for (std::size_t host = 0; host < machines + pods_; ++host)
      world_.add_host(fmt::format("d{}", host));
    boot_all(world_);
  }

  void run_for(Duration span) {
    for (const Time end = world_.clock.now() + span; world_.clock.now() < end;) world_.clock.step();
  }

  // As a forecast's ledger has it: each machine reads a tile, which three others read too, and
  // parts of its own. It announces them every second, until it has heard of them.
  void read_inputs_within(Duration span) {
    for (Agent* agent : world_.living()) {
      const std::size_t host = agent->host().number;
      for (const auto& [name, bytes] : {std::pair(fmt::format("tile{}", host / 4), kFileBytes),
                                        std::pair(fmt::format("parts{}", host), kPartsBytes)}) {
        const std::string key = kWatchedPrefix + name;
        unheard_.emplace(host, key);
        announce(*agent, key, bytes, world_.random.up_to(span));
      }
    }
  }
  bool has_heard_all_inputs() const { return unheard_.empty(); }

  void crash_the_last_leader() {
    world_.crash(world_.agent(leader_of(pods_of(world_).at(pods_ - 1).view).id).host(), false);
  }

  RoleCosts measure(Duration span) {
    costs_.assign(world_.hosts.size(), {});
    seconds_ = seconds(span);
    world_.observers = {this};
    run_for(span);
    world_.observers.clear();
    RoleCosts busiest;
    for (const auto& [host, role] : roles_by_host()) {
      if (costs_[host].all.messages > busiest[role].all.messages) busiest[role] = costs_[host];
    }
    return busiest;
  }

 private:
  void announce(Agent& agent, const std::string& key, std::size_t bytes, Duration delay) {
    agent.host().store_port->after(delay, [=, this, &agent](store::StoreAccess& access) {
      if (!unheard_.contains({agent.host().number, key})) return;
      access.announce({{key, std::string(bytes, 'x')}});
      announce(agent, key, bytes, 1s);
    });
  }

  void on_input(Agent& agent, Input& input) override {
    if (const auto* changed = std::get_if<input::StoreChanged>(&input))
      unheard_.erase({agent.host().number, changed->entry.key});
  }

  std::map<std::size_t, std::string> roles_by_host() {
    std::vector<PodView> views;
    for (PodStatus& pod : pods_of(world_)) views.push_back(std::move(pod.view));
    require(!views.empty(), "the job has no root");
    const Roster roster({world_.settings.shape, world_.settings.machines}, views);
    std::map<std::size_t, std::string> roles;
    const auto give = [&](const Member& machine, const char* role) {
      roles.try_emplace(world_.agent(machine.id).host().number, role);
    };
    give(roster.leader(Pod{0}), "root");
    for (const PodView& view : views) {
      const std::vector<Member> machines = machines_by_office(view);
      for (std::size_t place = 0; place <= kDeputies; ++place)
        give(machines.at(place), place == 0 ? "leader" : "deputy");
    }
    for (const Member& keeper : roster.keepers()) give(keeper, "keeper");
    for (const Agent* agent : world_.living())
      give(agent->member(), roster.pod_of(agent->member().id) ? "member" : "spare");
    return roles;
  }

  void on_effect(Agent& agent, Effect& effect) override {
    if (const auto* transmit = std::get_if<effect::Transmit>(&effect)) count(agent, *transmit);
  }
  void on_store_letter(Agent& agent, const effect::Transmit& transmit) override {
    count(agent, transmit);
  }

  void count(const Agent& sender, const effect::Transmit& transmit) {
    const std::string kind = kind_of(transmit.frame);
    for (const std::size_t host : {sender.host().number, world_.host_at(transmit.address).number}) {
      for (Rate* rate : {&costs_[host].all, &costs_[host].by_kind[kind]}) {
        rate->messages += 1 / seconds_;
        rate->bytes += static_cast<double>(size_of(transmit.frame)) / seconds_;
      }
    }
  }

  std::uint32_t pods_;
  World world_;
  std::vector<RoleCost> costs_;  // by host
  double seconds_ = 0;
  std::set<std::pair<std::size_t, std::string>> unheard_;  // notices, by host
};

void print(std::string_view phase, const RoleCosts& costs) {
  for (const auto& [role, cost] : costs) {
    std::multimap<double, std::string, std::greater<>> kinds;
    for (const auto& [kind, rate] : cost.by_kind) {
      if (rate.messages < cost.all.messages / 30 && rate.bytes < cost.all.bytes / 30) continue;
      kinds.emplace(rate.messages,
                    fmt::format("  {} {:.0f}/{:.0f}", kind, rate.messages, rate.bytes / 1000));
    }
    fmt::print("{:<11}{:<7}{:>6.0f}{:>6.0f}", phase, role, cost.all.messages,
               cost.all.bytes / 1000);
    for (const auto& [messages, text] : kinds) fmt::print("{}", text);
    fmt::print("\n");
  }
}

}  // namespace

RoleReport measure_roles(std::size_t machines, std::uint64_t seed) {
  RoleReport report;
  {
    Fleet fleet(machines, seed, std::nullopt);
    fleet.run_for(5s);
    report.stepping = fleet.measure(8s);
    fleet.crash_the_last_leader();
    report.recovering = fleet.measure(3s);
  }
  Fleet fleet(machines, seed, Pod{1});
  fleet.run_for(5s);
  report.waiting = fleet.measure(3s);
  if (machines > kMostMachinesThatLoad) return report;
  fleet.read_inputs_within(3s);
  report.loading = fleet.measure(6s);
  require(fleet.has_heard_all_inputs(), "a machine has not heard of its own inputs");
  return report;
}

void print(const RoleReport& report) {
  fmt::print("Messages and KB a second, in and out, of the busiest machine in each role:\n");
  print("loading", report.loading);
  print("stepping", report.stepping);
  print("waiting", report.waiting);
  print("recovering", report.recovering);
}

}  // namespace polder::sim
