#include "cli/remote/fleet.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "cli/status/job_status.hpp"
#include "cli/status/status_text.hpp"
#include "model/errors.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxAgentsOnHost = 64;
constexpr std::size_t kMaxAgents = 4096;

std::size_t divide_up(std::size_t amount, std::size_t parts) {
  return (amount + parts - 1) / parts;
}

// Whatever has become of the hosts, as many agents find all their disks again.
unsigned machines_of_saved_job(const RunOptions& options) {
  const std::optional<JobStatus> job = read_job_status(options.directory);
  if (!job || job->state == JobState::kFinished ||
      std::max(job->job_save, job->saved) == Superstep{})
    return 0;
  if (options.start_over || job->shape.text() != Shape::parse(options.shape).text()) return 0;
  unsigned machines = 0;
  for (const PodStatus& pod : job->pods) machines += pod.view.seats.size();
  return machines;
}

}  // namespace

Fleet deal_out(const std::vector<remote::Host>& hosts, const RunOptions& options) {
  const Shape shape = Shape::parse(options.shape);
  const bool protect = options.protect == "on";
  std::size_t working = hosts.size() - std::min<std::size_t>(options.spares, hosts.size());
  if (options.machines > 0) working = std::min<std::size_t>(working, options.machines);
  const bool is_lone = hosts.size() == 1 && working == 1;
  if (!is_lone && working < (protect ? kDomains : 2)) {
    throw UsageError(fmt::format(
        "the job has {} besides its spares, and protection needs {}. Add hosts, or run on one, or "
        "on two with --protect off",
        counted(working, "host"), kDomains));
  }
  // The same number of agents on every host, so that each has the same share of the work.
  const std::size_t least = shape.pod_count() * (protect ? kDomains : 1);
  std::size_t machines = divide_up(least, working) * working;
  if (options.machines > 0) machines = options.machines;
  if (is_lone) machines = shape.pod_count();
  const std::size_t most_on_host = divide_up(machines, working);
  const std::size_t agents = machines + hosts.size() - working;
  if (most_on_host > kMaxAgentsOnHost || agents > kMaxAgents) {
    throw UsageError(fmt::format(
        "that makes {} agents, {} on a host, and the limits are {} and {}. Use fewer, larger pods",
        agents, most_on_host, kMaxAgents, kMaxAgentsOnHost));
  }

  Fleet fleet{.machines = static_cast<unsigned>(machines), .is_lone = is_lone};
  const std::uint64_t workers = divide_up(shape.rank_count() * most_on_host, machines);
  for (std::size_t number = 0; number < agents; ++number) {
    const bool is_spare = number >= machines;
    const remote::Host& host = hosts[is_spare ? working + number - machines : number % working];
    const auto place = static_cast<unsigned>(is_spare ? 0 : number / working);
    const std::string name = most_on_host > 1 ? fmt::format("{}/{}", host.name, place) : host.name;
    fleet.slots.push_back({host, name, place, workers});
  }
  return fleet;
}

Fleet assemble_fleet(const RunOptions& options) {
  const bool uses_slurm = options.host_file.empty();
  const auto hosts = uses_slurm ? remote::slurm_hosts() : remote::read_host_file(options.host_file);
  RunOptions saved = options;
  saved.machines = machines_of_saved_job(options);
  Fleet fleet = deal_out(hosts, options.machines > 0 ? options : saved);
  fleet.uses_slurm = uses_slurm;
  if (saved.machines <= fleet.machines) return fleet;

  // The agents that are left over come as spares, for the files on their disks.
  for (AgentSlot& old : deal_out(hosts, saved).slots) {
    const auto is_same = [&](const AgentSlot& slot) {
      return slot.host.name == old.host.name && slot.place == old.place;
    };
    if (std::ranges::none_of(fleet.slots, is_same)) fleet.slots.push_back(std::move(old));
  }
  return fleet;
}

std::string describe(const Fleet& fleet) {
  std::string text =
      fmt::format("starting {} and {} on {}", counted(fleet.machines, "machine"),
                  counted(fleet.slots.size() - fleet.machines, "spare"),
                  counted(std::ranges::count(fleet.slots, 0U, &AgentSlot::place), "host"));
  const auto crowded = std::ranges::find_if(fleet.slots, [](const AgentSlot& slot) {
    return slot.host.slots && *slot.host.slots < slot.workers_on_host;
  });
  if (crowded != fleet.slots.end()) {
    text += fmt::format(". {} has {} for {}, and will slow the job", crowded->host.name,
                        counted(crowded->host.slots.value_or(0), "slot"),
                        counted(crowded->workers_on_host, "worker"));
  }
  if (fleet.uses_slurm) {
    text += ". Slurm ends the job if a node fails, unless the allocation was made with --no-kill";
  }
  return text;
}

}  // namespace polder
