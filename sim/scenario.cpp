#include "scenario.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

#include "random.hpp"

namespace polder::sim {
namespace {

using enum FaultKind;

Shape random_shape(Random& random) {
  // Over 16 seats make a barrier a tree, and many pods make a tree of leaders.
  if (random.percent(3)) return Shape::parse(random.one_of({"19", "2x17", "6x3", "10x1", "3x3x2"}));
  Shape shape{{}};
  const std::size_t depth = random.one_of({1, 2, 2, 2, 2, 3, 3, 4});
  do {
    shape.sizes.clear();
    while (shape.depth() + 1 < depth)
      shape.sizes.push_back(random.one_of({1, 2, 2, 2, 2, 3, 3, 4}));
    shape.sizes.push_back(random.one_of({1, 2, 3, 3, 3, 4, 4, 5}));
  } while (shape.pod_count() > (depth == 4 ? 8 : 4) || shape.rank_count() > 16);
  return shape;
}

Shape random_large_shape(Random& random) {
  return Shape::parse(random.one_of(
      {"17", "20", "33", "48", "64", "64", "2x17", "2x24", "2x33", "2x64", "3x18", "4x17"}));
}

Settings random_settings(Random& random, bool has_large_pods) {
  Settings settings{.shape = has_large_pods ? random_large_shape(random) : random_shape(random),
                    .cut_off = 6s,
                    .slow_after = 10ms};
  const Shape& shape = settings.shape;
  const std::size_t pods = shape.pod_count();
  settings.lone = random.percent(4);
  settings.protect = !random.percent(3);
  settings.machines = settings.lone || !settings.protect ? pods : 3 * pods;
  if (random.percent(35)) settings.machines += random.between(1, pods + 1);
  if (shape.sizes.back() > 16) settings.machines = shape.rank_count();
  for (const Level level : shape.levels()) {
    if (random.percent(30)) settings.save_every[level] = random.one_of({1, 2, 3, 5});
  }
  if (random.percent(30)) settings.log_budget_bytes = random.one_of({1, 8, 32, 128}) * 1024;
  settings.expected_crash_gap = random.one_of<Duration>({1s, 10s, 200s});
  return settings;
}

Weather random_weather(Random& random, const Shape& shape) {
  Weather weather{.step_lane = random.one_of<Duration>({100us, 1ms, 5ms}),
                  .bulk_lane = random.one_of<Duration>({1ms, 10ms, 80ms}),
                  .disk = random.one_of<Duration>({1ms, 10ms, 100ms}),
                  .worker_start = random.one_of<Duration>({2ms, 20ms, 200ms}),
                  .round = random.one_of<Duration>({200us, 2ms, 10ms, 20ms})};
  if (random.percent(8)) {
    weather.round = 300us;
    weather.slow_pod = static_cast<Pod>(random.below(shape.pod_count()));
  }
  if (random.percent(25)) weather.loss_percent = random.between(1, 4);
  if (random.percent(30)) weather.duplicate_percent = random.between(1, 20);
  if (random.percent(30)) weather.reorder_percent = random.between(1, 20);
  if (random.percent(5)) weather.truncate_percent = 1;
  if (random.percent(30)) weather.store_mishap_percent = random.between(1, 20);
  return weather;
}

std::vector<std::string> random_domains(Random& random, const Settings& settings) {
  const std::size_t hosts = settings.machines + (settings.lone ? 0 : random.one_of({0, 1, 2, 4}));
  const bool shared = hosts >= 6 && random.percent(15);  // two agents on each host
  std::vector<std::string> domains;
  for (std::size_t host = 0; host < hosts; ++host) {
    const std::size_t domain = settings.lone ? 0 : shared ? host % ((hosts + 1) / 2) : host;
    domains.push_back(fmt::format("d{}", domain));
  }
  return domains;
}

FaultKind random_kind(Random& random, const Scenario& scenario,
                      const std::vector<FaultKind>& favoured) {
  if (!favoured.empty() && !scenario.settings.lone && random.percent(70)) {
    const FaultKind kind = favoured[random.below(favoured.size())];
    if (kind <= kOverload || !scenario.within_promise) return kind;
  }
  if (!scenario.within_promise && random.percent(45)) {
    return random.one_of({kStop, kStop, kPowerCut, kPowerCut, kLongCut, kCrashNeighbours, kCrashPod,
                          kFullDisk, kCorruptDisk});
  }
  if (scenario.settings.lone) return random.one_of({kPause, kKillWorker, kKillWorker});
  if (random.percent(15)) return random.one_of({kPause, kStoreOutage, kBriefCut});
  return random.one_of({kKillWorker, kCrash, kCrash, kCrash, kCrashInEveryPod, kCrashInEveryPod,
                        kFreeze, kCutMachine, kCutPod, kDrain, kDrainSeveral, kOverload});
}

// Each comes just before another fault, which may then meet the move that it causes.
void add_slow_downs(Scenario& scenario, std::uint64_t seed) {
  Random random(mix(seed, 3));
  if (!random.percent(25)) return;
  std::vector<Fault> faults;
  for (const Fault& fault : scenario.faults) {
    if (random.percent(60))
      faults.push_back({kSlowDown, Superstep{random.below(index(fault.from) + 1)}});
    faults.push_back(fault);
  }
  scenario.faults = std::move(faults);
}

void add_bad_links(Scenario& scenario, std::uint64_t seed) {
  Random random(mix(seed, 4));
  if (scenario.settings.lone || !random.percent(scenario.within_promise ? 5 : 25)) return;
  const auto place = std::next(scenario.faults.begin(), random.below(scenario.faults.size()));
  scenario.faults.insert(place, {scenario.within_promise ? kSlowLinks : kBrokenLink, place->from});
}

void add_partial_cut(Scenario& scenario, std::uint64_t seed) {
  Random random(mix(seed, 31));
  if (!scenario.settings.protect || scenario.settings.lone || !random.percent(10)) return;
  const auto place = std::next(scenario.faults.begin(), random.below(scenario.faults.size()));
  scenario.faults.insert(place, {kPartialCut, place->from});
}

// It comes just before another fault, which may then meet a job save that only some pods have
// stored.
void add_hung_disk(Scenario& scenario, std::uint64_t seed) {
  Random random(mix(seed, 5));
  if (!random.percent(15)) return;
  const auto place = std::next(scenario.faults.begin(), random.below(scenario.faults.size()));
  const Superstep from{random.below(index(place->from) + 1)};
  const bool dies = !scenario.within_promise && random.percent(40);
  scenario.faults.insert(place, {dies ? kDeadDisk : kHungDisk, from});
}

void add_storage_stall(Scenario& scenario, std::uint64_t seed) {
  Random random(mix(seed, 32));
  if (!scenario.settings.protect || scenario.settings.lone || !random.percent(3)) return;
  const auto place = std::next(scenario.faults.begin(), random.below(scenario.faults.size()));
  scenario.faults.insert(place, {kStorageStall, place->from});
}

void add_sickness(Scenario& scenario, std::uint64_t seed) {
  Random random(mix(seed, 9));
  scenario.settings.hung_after = 25s;  // longer than a hung disk holds a worker up
  scenario.settings.resumes_by_itself = !scenario.within_promise && random.percent(50);
  if (!scenario.settings.protect || scenario.settings.lone || !random.percent(20)) return;
  const auto place = std::next(scenario.faults.begin(), random.below(scenario.faults.size()));
  scenario.faults.insert(place, {kSickMachine, place->from});
}

}  // namespace

bool hits_machines_singly(FaultKind kind) {
  return kind >= kKillWorker && kind <= kDrain && kind != kCutPod;
}

std::string_view name_of(FaultKind kind) {
  constexpr std::array kNames{"pause",
                              "store outage",
                              "brief cut",
                              "slow-down",
                              "storage stall",
                              "hung disk",
                              "killed worker",
                              "crash",
                              "crash in every pod",
                              "freeze",
                              "machine cut",
                              "pod cut",
                              "drain",
                              "several drains",
                              "slow links",
                              "sick machine",
                              "partial cut",
                              "overload",
                              "stop",
                              "power cut",
                              "long cut",
                              "broken link",
                              "crash of neighbours",
                              "crash of a pod",
                              "full disk",
                              "dead disk",
                              "corrupt disk"};
  return kNames.at(index(kind));
}

std::map<std::string, FaultKind> kinds_by_name() {
  std::map<std::string, FaultKind> kinds;
  for (const FaultKind kind : Range<FaultKind>{kPause, index(kCorruptDisk) + 1U}) {
    kinds.emplace(name_of(kind), kind);
  }
  return kinds;
}

Scenario random_scenario(std::uint64_t seed, const std::vector<FaultKind>& favoured) {
  Random random(mix(seed, 1));
  const bool has_large_pods = seed >= kFirstSeedOfLargePods;
  Scenario scenario{.settings = random_settings(random, has_large_pods)};
  scenario.weather = random_weather(random, scenario.settings.shape);
  if (has_large_pods) scenario.weather.message_cpu = random.one_of<Duration>({5us, 20us, 60us});
  scenario.job_supersteps = random.percent(5) ? 30 : random.between(2, 10);
  scenario.domains = random_domains(random, scenario.settings);
  scenario.respawn_percent = random.one_of({0, 50, 100, 100});
  scenario.within_promise = scenario.settings.protect && random.percent(65);
  Superstep from{};
  for (auto left = random.between(1, 6); left > 0; --left) {
    const std::uint64_t room = scenario.job_supersteps + 4 - index(from);
    if (random.percent(75)) from = from + random.between(0, std::min(room, 2 * room / left));
    scenario.faults.push_back({random_kind(random, scenario, favoured), from});
  }
  // As in a large fleet, where most pods are looked up.
  if (scenario.settings.protect && !scenario.settings.lone && random.percent(50)) {
    scenario.settings.watched_pods = 1;
  }
  // As in a large fleet too, where scattered traffic goes through relays.
  if (random.percent(50)) scenario.settings.most_direct_seats = random.one_of({0, 0, 2});
  add_slow_downs(scenario, seed);
  add_bad_links(scenario, seed);
  add_partial_cut(scenario, seed);
  add_hung_disk(scenario, seed);
  add_storage_stall(scenario, seed);
  add_sickness(scenario, seed);
  // So that short logs of observed values travel in several parts too.
  if (mix(seed, 64) % 2 == 0) scenario.settings.observed_part_bytes = 1024;
  return scenario;
}

std::string describe(const Scenario& scenario) {
  const Settings& settings = scenario.settings;
  const Weather& weather = scenario.weather;
  std::string text =
      fmt::format("shape {} on {} of {} machines{}{}, {} the promise, log budget {}",
                  settings.shape.text(), settings.machines, scenario.domains.size(),
                  settings.lone ? ", lone" : "", settings.protect ? "" : ", unprotected",
                  scenario.within_promise ? "within" : "beyond", log_budget(settings));
  if (settings.watched_pods) text += ", pods are looked up";
  if (settings.most_direct_seats) text += ", with relays";
  for (const auto& [level, interval] : settings.save_every) {
    text += fmt::format(", level {} saves every {}", index(level), interval);
  }
  text += fmt::format("\ndomains {}\n", fmt::join(scenario.domains, " "));
  text += fmt::format(
      "{}% lost, {}% repeated, {}% reordered, {}% store mishaps\nfaults:", weather.loss_percent,
      weather.duplicate_percent, weather.reorder_percent, weather.store_mishap_percent);
  for (const Fault& fault : scenario.faults) {
    text += fmt::format(" {} from {};", name_of(fault.kind), index(fault.from));
  }
  return text;
}

}  // namespace polder::sim
