#include "scale/storm.hpp"

#include <fmt/format.h>

#include <unordered_set>

#include "describe.hpp"
#include "model/codec.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/keys.hpp"
#include "scale/fleet.hpp"
#include "scale/ring_worker.hpp"

namespace polder::sim {
namespace {

constexpr Duration kStart = 30s;
constexpr Duration kGapBetweenCrashes = 3s;
constexpr Duration kLastRecovery = 5s;
constexpr Duration kRecoveryOfAll = 20s;

class Logbook : public Observer {
 public:
  explicit Logbook(World& world) : world_(world) {}

  // The nth crash, each in another pod.
  void crash(std::size_t nth) {
    std::vector<PodStatus> pods = pods_of(world_);
    if (pods.empty()) return;
    const std::size_t pod = (5 + 3 * nth) % pods.size();
    const PodView& view = pods[pod].view;
    if (view.seats.empty()) return;
    const std::vector<Member> officers = machines_by_office(view);
    const std::vector<std::vector<Member>> victims{
        {view.seats.at(20)},
        {officers.at(0)},
        {view.seats.at(40), view.seats.at(41)},
        {officers.at(0), officers.at(1), view.seats.at(10)}};
    for (const Member& victim : victims.at(nth % victims.size())) {
      if (!world_.agent(victim.id).is_alive()) continue;
      crashed_[victim.id] = crashed_pods_[static_cast<Pod>(pod)] = world_.clock.now();
      world_.crash(world_.agent(victim.id).host(), false);
    }
  }

  void crash_in_every_pod() {
    Pod pod{};
    for (const MachineId victim : sim::crash_in_every_pod(world_)) {
      crashed_[victim] = crashed_pods_[pod] = world_.clock.now();
      exposed_.insert(std::exchange(pod, pod + 1));
    }
    all_crashed_ = world_.clock.now();
  }

  void on_input(Agent&, Input& input) override {
    const auto* said = std::get_if<input::WorkerSaid>(&input);
    const auto* send = said ? std::get_if<from_worker::Send>(&said->message) : nullptr;
    if (!send || index(send->position[kJobLevel].superstep) < kOpeningRounds) return;
    if (stepping_.insert(said->rank).second &&
        stepping_.size() == world_.settings.shape.rank_count())
      report.all_step = elapsed();
  }

  void on_commit(const StoreEntry& entry) override {
    if (entry.key == keys::kPlan) report.plan = elapsed();
    if (!keys::is_view(entry.key)) return;
    for (const Member& member : decode<PodView>(entry.value).evicted) {
      if (!evicted_.insert(member.id).second) continue;
      if (const auto crash = crashed_.find(member.id); crash != crashed_.end()) {
        report.evictions.push_back(world_.clock.now() - crash->second);
      } else {
        ++report.evicted_alive;
        report.leaders_evicted_alive += leaders_.contains(member.id);
      }
    }
  }

  void on_effect(Agent& agent, Effect& effect) override {
    messages += std::holds_alternative<effect::Transmit>(effect);
    if (const auto* note = std::get_if<effect::Note>(&effect)) take(agent, *note);
    const auto* told = std::get_if<effect::TellWorker>(&effect);
    if (told && std::holds_alternative<to_worker::Start>(told->message) &&
        started_.insert(told->rank).second && started_.size() == world_.settings.shape.rank_count())
      report.all_started = elapsed();
    const auto* exit = std::get_if<effect::Exit>(&effect);
    if (exit == nullptr) return;
    if (!exit->ending) {
      world_.clock.after(1s, [this, &host = agent.host()] { world_.boot(host, false, true); });
    } else if (report.ending.empty()) {
      report.ending = describe(*exit->ending);
    }
  }
  void on_store_letter(Agent&, const effect::Transmit&) override { ++messages; }

  StormReport report;
  std::uint64_t messages = 0;

 private:
  Duration elapsed() const { return world_.clock.now() - Clock::kStart; }

  void take(const Agent& agent, const effect::Note& note) {
    if (note.kind == "view") leaders_.insert(agent.member().id);
    if (note.kind == "view" && led_.insert(note.pod.value()).second &&
        led_.size() == world_.settings.shape.pod_count())
      report.all_led = elapsed();
    if (note.kind == "protected" && !crashed_pods_.contains(note.pod.value()) &&
        exposed_.erase(*note.pod) > 0 && exposed_.empty())
      report.all_protected = world_.clock.now() - all_crashed_;
    if (note.kind != "rollback") return;
    if (const auto crash = crashed_pods_.extract(note.pod.value()))
      report.restarts.push_back(world_.clock.now() - crash.mapped());
  }

  World& world_;
  std::set<Pod> led_;
  std::unordered_set<Rank> started_;
  std::unordered_set<Rank> stepping_;
  std::set<Pod> exposed_;
  Time all_crashed_;
  std::set<MachineId> evicted_;
  std::set<MachineId> leaders_;
  std::map<MachineId, Time> crashed_;
  std::map<Pod, Time> crashed_pods_;
};

}  // namespace

StormReport run_storm(const Storm& storm) {
  const auto pods = static_cast<std::uint32_t>(storm.machines / kMachinesPerPod);
  const std::size_t hosts = storm.machines + pods;
  const std::size_t cores = storm.machines * 456 / 4096;
  World world(storm.seed, {.shape = {{pods, kMachinesPerPod}}, .machines = storm.machines},
              {.step_lane = 2ms, .worker_start = 5s, .round = 500ms, .wake = 2500ms},
              [](Port& port) { run_ring_worker(port, Audience::kForecast); });
  Crowding& crowding = world.network.crowding.emplace(world.clock, hosts, cores, storm.message_cpu);
  if (storm.has_slow_cores) {
    crowding.slow_down(10 % cores, 3);
    for (std::size_t slow = 1; slow < cores / 150; ++slow)
      crowding.slow_down(world.random.below(cores), 3);
  }
  Logbook logbook(world);
  world.observers = {&logbook};
  for (std::size_t host = 0; host < hosts; ++host)
    world.add_host(fmt::format("d{}", crowding.core_of(host)));
  boot_all(world);

  Duration length = kStart;
  for (std::size_t nth = 0; nth < storm.crashes; ++nth) {
    const Duration due = kStart + kGapBetweenCrashes * nth;
    world.clock.after(due, [&logbook, nth] { logbook.crash(nth); });
    length = due + kLastRecovery;
  }
  if (storm.hits_every_pod) {
    world.clock.after(kStart, [&logbook] { logbook.crash_in_every_pod(); });
    length = kStart + kRecoveryOfAll;
  }
  while (world.clock.now() < Clock::kStart + length && logbook.report.ending.empty() &&
         !logbook.report.all_protected)
    world.clock.step();
  logbook.report.messages_per_second = static_cast<double>(logbook.messages) /
                                       seconds(world.clock.now() - Clock::kStart) /
                                       static_cast<double>(storm.machines);
  world.observers.clear();
  return logbook.report;
}

void print(const StormReport& report) {
  const auto list = [](const std::vector<Duration>& durations) {
    std::string text;
    for (const Duration duration : durations) text += fmt::format(" {:.2f}", seconds(duration));
    return text;
  };
  const auto when = [](std::optional<Duration> time) {
    return time ? fmt::format("{:.1f} s", seconds(*time)) : "never";
  };
  fmt::print("The plan: {}. All leaders seated: {}. All workers starting: {}\n", when(report.plan),
             when(report.all_led), when(report.all_started));
  fmt::print("{} evicted alive, {} of them leaders. All step: {}. {:.0f} messages a second\n",
             report.evicted_alive, report.leaders_evicted_alive, when(report.all_step),
             report.messages_per_second);
  if (!report.evictions.empty())
    fmt::print("Crashes were evicted after{} s, and their pods restarted after{} s\n",
               list(report.evictions), list(report.restarts));
  if (report.all_protected) fmt::print("All were protected after {}\n", when(report.all_protected));
  if (!report.ending.empty()) fmt::print("The job {}\n", report.ending);
}

}  // namespace polder::sim
