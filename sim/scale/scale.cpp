#include "scale/scale.hpp"

#include <malloc.h>

#include <numeric>
#include <unordered_set>

#include "check/violation.hpp"
#include "describe.hpp"
#include "model/codec.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/timer.hpp"
#include "scale/ring_worker.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Duration kLongestPhase = 60s;

class Meter : public Observer {
 public:
  explicit Meter(World& world) : world_(world) {}

  // Runs until every worker has finished that many of the job's supersteps, and `also` holds.
  Phase measure(
      std::string name, Superstep until, const std::function<bool()>& also = [] { return true; }) {
    phase_ = {std::move(name)};
    traffic_.assign(world_.hosts.size(), {});
    until_ = until;
    arrived_.clear();
    notes_.clear();
    const Time began = world_.clock.now();
    while (arrived_.size() < world_.settings.shape.rank_count() || !also()) {
      world_.clock.step();
      phase_.length = world_.clock.now() - began;
      require(phase_.length < kLongestPhase, "no progress in the phase '{}'", phase_.name);
    }
    phase_.messages = load([](const Traffic& host) { return host.messages; });
    phase_.bytes = load([](const Traffic& host) { return host.bytes; });
    phase_.links = load([](const Traffic& host) { return host.peers.size(); });
    return phase_;
  }

  // In this phase.
  std::size_t noted(const std::string& kind) { return notes_[kind]; }

  void on_input(Agent&, Input& input) override {
    if (const auto* said = std::get_if<input::WorkerSaid>(&input)) {
      const auto* send = std::get_if<from_worker::Send>(&said->message);
      if (send && send->position[kJobLevel].superstep >= until_) arrived_.insert(said->rank);
    }
  }

  void on_commit(const StoreEntry& entry) override {
    if (!keys::is_view(entry.key)) return;
    for (const Member& evicted : decode<PodView>(entry.value).evicted) {
      require(!world_.agent(evicted.id).is_alive(), "{} was evicted alive", evicted.name);
    }
  }

  void on_store_letter(Agent& agent, const effect::Transmit& transmit) override {
    count(agent, transmit);
  }

  void on_store_call(const store::Call& call) override {
    ++phase_.store_requests;
    phase_.largest_write_bytes = std::max(phase_.largest_write_bytes, size_of(call));
  }

  void on_store_reply(const store::Reply& reply) override {
    for (const StoreEntry& entry : reply.entries) phase_.store_bytes += entry.value.size();
  }

  void on_effect(Agent& agent, Effect& effect) override {
    if (const auto* transmit = std::get_if<effect::Transmit>(&effect)) {
      count(agent, *transmit);
    } else if (const auto* note = std::get_if<effect::Note>(&effect)) {
      ++notes_[note->kind];
    } else if (const auto* exit = std::get_if<effect::Exit>(&effect)) {
      throw Violation(agent.member().name + " " +
                      (exit->ending ? describe(*exit->ending) : "was evicted"));
    }
  }

 private:
  struct Traffic {
    void add(std::size_t peer, std::uint64_t size) {
      ++messages;
      bytes += size;
      peers.insert(peer);
    }

    std::uint64_t messages = 0;
    std::uint64_t bytes = 0;
    std::unordered_set<std::size_t> peers;
  };

  void count(const Agent& sender, const effect::Transmit& transmit) {
    const std::size_t from = sender.host().number;
    const std::size_t to = world_.host_at(transmit.address).number;
    traffic_[from].add(to, size_of(transmit.frame));
    traffic_[to].add(from, size_of(transmit.frame));
  }

  Load load(const std::function<std::uint64_t(const Traffic&)>& amount) const {
    std::vector<std::uint64_t> amounts;
    std::ranges::transform(traffic_, std::back_inserter(amounts), amount);
    std::ranges::sort(amounts);
    return {std::accumulate(amounts.begin(), amounts.end(), 0.0) / amounts.size(),
            amounts[amounts.size() * 99 / 100], amounts.back()};
  }

  World& world_;
  Phase phase_;
  std::vector<Traffic> traffic_;  // by host
  Superstep until_{};
  std::unordered_set<Rank> arrived_;
  std::map<std::string, std::size_t> notes_;
};

std::uint64_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// By what each machine frees as it dies. Asking the heap is slow, so the root, which is at the top
// of every tree, stands for the worst, and the last leader for the others.
Load cut_power(World& world) {
  const std::vector<Agent*> living = world.living();
  const std::vector<PodStatus> pods = pods_of(world);
  require(!pods.empty(), "the job has no root");
  const auto memory_of = [&](const Member& member) {
    const std::uint64_t before = heap_in_use();
    world.agent(member.id).die();
    return before - std::min(before, heap_in_use());
  };
  const std::uint64_t with_all = heap_in_use();
  Load load{.high = memory_of(leader_of(pods.back().view)),
            .worst = memory_of(leader_of(pods.front().view))};
  for (Agent* agent : living) agent->die();
  load.mean = static_cast<double>(with_all - heap_in_use()) / living.size();
  return load;
}

}  // namespace

ScaleReport measure_scale(std::size_t machines, std::uint64_t seed, Audience audience,
                          Duration wake) {
  // Logs of all-to-all rounds are most of the simulator's memory.
  const std::uint64_t job_save = audience == Audience::kEverybody ? 3 : 4;
  const auto pods = static_cast<std::uint32_t>(machines / kMachinesPerPod);
  World world(seed,
              {.shape = {{pods, kMachinesPerPod}},
               .machines = machines,
               .save_every = {{kJobLevel, job_save}}},
              {.round = 50ms, .wake = wake}, [=](Port& port) { run_ring_worker(port, audience); });
  Meter meter(world);
  world.observers = {&meter};
  for (std::size_t host = 0; host < machines + pods; ++host) {
    world.add_host(fmt::format("d{}", host));
  }

  ScaleReport report;
  const auto measure = [&](auto... given) { report.phases.push_back(meter.measure(given...)); };
  boot_all(world);
  measure("start-up", Superstep{1});
  measure("steady", Superstep{job_save - 1});
  measure("job save", Superstep{job_save}, [&] { return meter.noted("job_save") > 0; });
  crash_in_every_pod(world);
  measure("crashes", Superstep{job_save + 1}, [&] { return meter.noted("protected") >= pods; });
  report.memory_bytes = cut_power(world);
  boot_all(world);
  measure("resume", Superstep{job_save + 1});
  return report;
}

void print(const ScaleReport& report) {
  const auto show = [](const Load& load, double unit) {
    return fmt::format("{:.0f} / {:.0f} / {:.0f}", load.mean / unit, load.high / unit,
                       load.worst / unit);
  };
  constexpr std::string_view kRow = "{:<9}{:>8}{:>22}{:>22}{:>20}{:>10}{:>10}{:>12}\n";
  fmt::print("For each machine, as mean / 99th percentile / worst, and for the store in all:\n");
  fmt::print(kRow, "phase", "seconds", "messages a second", "KB a second", "links", "requests",
             "KB sent", "largest KB");
  for (const Phase& phase : report.phases) {
    const double length = seconds(phase.length);
    fmt::print(kRow, phase.name, fmt::format("{:.2f}", length), show(phase.messages, length),
               show(phase.bytes, 1000 * length), show(phase.links, 1), phase.store_requests,
               phase.store_bytes / 1000, phase.largest_write_bytes / 1000);
  }
  fmt::print("memory, as mean / last leader / root: {} KB\n", show(report.memory_bytes, 1000));
}

}  // namespace polder::sim
