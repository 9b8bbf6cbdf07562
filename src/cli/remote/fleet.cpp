#include "cli/remote/fleet.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "cli/launch/saved_disks.hpp"
#include "cli/remote/racks.hpp"
#include "cli/remote/slurm.hpp"
#include "cli/status/status_text.hpp"
#include "model/errors.hpp"

namespace polder {
namespace {

constexpr std::size_t kMaxAgentsOnHost = 64;
constexpr std::size_t kMaxAgents = 20000;

std::size_t divide_up(std::size_t amount, std::size_t parts) {
  return (amount + parts - 1) / parts;
}

std::size_t least_machines(const RunOptions& options) {
  return Shape::parse(options.shape).pod_count() * (options.protect == "on" ? kDomains : 1);
}

void add_slot_beside(AgentSlot added, std::size_t place, std::vector<AgentSlot>& slots) {
  added.place = static_cast<unsigned>(place);
  added.name = fmt::format("{}/{}", added.host.name, place);
  slots.push_back(std::move(added));
}

// On the host that has the fewest.
void add_slot(std::vector<AgentSlot>& slots) {
  std::map<std::string, unsigned> agents;
  for (const AgentSlot& slot : slots) ++agents[slot.host.name];
  const AgentSlot beside =
      std::ranges::min(slots, {}, [&](const AgentSlot& slot) { return agents[slot.host.name]; });
  add_slot_beside(beside, agents[beside.host.name], slots);
}

// The user's own are a promise. Slurm's must not harm a job that would run without them.
void check_racks(Fleet& fleet, const RunOptions& options) {
  const auto has_rack = [](const AgentSlot& slot) { return !slot.host.rack.empty(); };
  if (fleet.is_lone || options.protect == "off" || std::ranges::none_of(fleet.slots, has_rack))
    return;
  const std::size_t pods = Shape::parse(options.shape).pod_count();
  const bool is_protected = remote::protects_each_pod(fleet, pods);
  if (options.host_file.empty() && !(is_protected && remote::has_no_rack_of_most(fleet))) {
    for (AgentSlot& slot : fleet.slots) slot.host.rack.clear();
    fleet.ignores_racks = true;
  } else if (!is_protected) {
    throw UsageError(fmt::format(
        "each pod needs machines in {} failure domains, and those of {} do not go round {}, "
        "besides the spares. Add hosts in other domains, or name smaller domains",
        kDomains, options.host_file.string(), counted(pods, "pod")));
  }
}

}  // namespace

Fleet deal_out(std::vector<remote::Host> hosts, const RunOptions& options) {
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
  std::size_t machines = divide_up(least_machines(options), working) * working;
  if (options.machines > 0) machines = options.machines;
  if (is_lone) machines = shape.pod_count();
  const std::size_t most_on_host = divide_up(machines, working);
  const std::size_t agents = machines + hosts.size() - working;
  if (most_on_host > kMaxAgentsOnHost) {
    throw UsageError(
        fmt::format("that makes {} agents on a host, and the limit is {}. Use fewer, larger pods",
                    most_on_host, kMaxAgentsOnHost));
  }
  if (agents > kMaxAgents) {
    throw UsageError(fmt::format(
        "that makes {} agents with the spares, and the limit is {}. Use fewer hosts or pods",
        agents, kMaxAgents));
  }

  remote::group_by_rack(std::span(hosts).first(working));
  Fleet fleet{.machines = static_cast<unsigned>(machines), .is_lone = is_lone};
  const std::uint64_t workers = divide_up(shape.rank_count() * most_on_host, machines);
  for (std::size_t number = 0; number < agents; ++number) {
    const bool is_spare = number >= machines;
    const remote::Host& host = hosts[is_spare ? working + number - machines : number % working];
    const auto place = static_cast<unsigned>(is_spare ? 0 : number / working);
    const std::string name = most_on_host > 1 ? fmt::format("{}/{}", host.name, place) : host.name;
    fleet.slots.push_back({host, name, place, workers});
  }
  check_racks(fleet, options);
  remote::spread_founders(fleet);
  return fleet;
}

Fleet assemble_fleet(const RunOptions& options) {
  const bool uses_slurm = options.host_file.empty();
  const auto hosts = uses_slurm ? remote::slurm_hosts() : remote::read_host_file(options.host_file);
  RunOptions saved = options;
  // Whatever has become of the hosts, as many agents find all their disks again.
  const SavedDisks disks = survey_disks(options);
  const bool fits = disks.machines >= std::max<std::size_t>(least_machines(options), 2);
  saved.machines = fits ? disks.machines : 0;
  Fleet fleet = deal_out(hosts, options.machines > 0 ? options : saved);
  fleet.uses_slurm = uses_slurm;
  fleet.has_save = disks.machines > 0;

  // The agents that are left over come as spares, for the files on their disks.
  if (saved.machines > fleet.machines) {
    for (AgentSlot& old : deal_out(hosts, saved).slots) {
      if (fleet.ignores_racks) old.host.rack.clear();
      const auto is_same = [&](const AgentSlot& slot) {
        return slot.host.name == old.host.name && slot.place == old.place;
      };
      if (std::ranges::none_of(fleet.slots, is_same)) fleet.slots.push_back(std::move(old));
    }
  }
  while (fleet.slots.size() <
         std::min<std::size_t>(disks.in_sight, kMaxAgentsOnHost * hosts.size()))
    add_slot(fleet.slots);
  return fleet;
}

bool give_agents_to(Fleet& fleet, const std::string& host, std::size_t count) {
  const auto is_there = [&](const AgentSlot& slot) { return slot.host.name == host; };
  const std::size_t before = fleet.slots.size();
  for (std::size_t place = std::ranges::count_if(fleet.slots, is_there);
       place < std::min(count, kMaxAgentsOnHost); ++place)
    add_slot_beside(*std::ranges::find_if(fleet.slots, is_there), place, fleet.slots);
  return fleet.slots.size() > before;
}

std::vector<std::size_t> add_spare_hosts(Fleet& fleet, const std::vector<remote::Host>& hosts) {
  std::vector<AgentSlot> slots = fleet.slots;
  std::vector<std::size_t> added;
  for (remote::Host host : hosts) {
    if (fleet.ignores_racks) host.rack.clear();
    const auto is_there = [&](const AgentSlot& slot) { return slot.host.name == host.name; };
    if (std::ranges::none_of(slots, is_there))
      slots.push_back({host, host.name, 0, slots.front().workers_on_host, true});
    const std::size_t before = added.size();
    for (std::size_t slot = 0; slot < slots.size(); ++slot) {
      if (is_there(slots[slot]) && std::exchange(slots[slot].is_drained, false)) {
        if (fleet.uses_slurm) slots[slot].host = host;  // it may be in another allocation by now
        added.push_back(slot);
      }
    }
    if (added.size() == before) throw UsageError(host.name + " is one of the job's hosts already");
  }
  if (slots.size() > kMaxAgents)
    throw UsageError(fmt::format("a job has at most {} agents", kMaxAgents));
  fleet.slots = std::move(slots);
  return added;
}

bool make_up_for(Fleet& fleet, const std::set<std::string>& missing, const RunOptions& options) {
  Fleet rest = fleet;
  std::erase_if(rest.slots,
                [&](const AgentSlot& slot) { return missing.contains(slot.host.name); });
  const auto present = std::ssize(rest.slots);
  if (rest.slots.size() >= fleet.machines || 2 * count_hosts(rest) <= count_hosts(fleet))
    return false;
  while (rest.slots.size() < fleet.machines) add_slot(rest.slots);
  const std::size_t pods = Shape::parse(options.shape).pod_count();
  if (rest.slots.back().place >= kMaxAgentsOnHost ||
      (options.protect == "on" && !remote::protects_each_pod(rest, pods)))
    return false;
  fleet.slots.insert(fleet.slots.end(), rest.slots.begin() + present, rest.slots.end());
  return true;
}

std::size_t count_hosts(const Fleet& fleet) {
  return std::ranges::count(fleet.slots, 0U, &AgentSlot::place);
}

std::string host_names(const Fleet& fleet) {
  std::set<std::string> names;
  for (const AgentSlot& slot : fleet.slots) names.insert(slot.host.name);
  return fmt::format("{}", fmt::join(names, ", "));
}

bool leave_out_drained(Fleet& fleet) {
  std::set<std::string> hosts;
  for (const AgentSlot& slot : fleet.slots) {
    if (slot.is_drained) hosts.insert(slot.host.name);
  }
  std::erase_if(fleet.slots, [&](const AgentSlot& slot) { return hosts.contains(slot.host.name); });
  if (fleet.slots.empty()) return false;
  put_silent_last(fleet);
  return true;
}

void put_silent_last(Fleet& fleet) {
  std::ranges::stable_sort(fleet.slots, {}, &AgentSlot::was_silent);
  while (fleet.slots.size() < fleet.machines) add_slot(fleet.slots);
  remote::spread_founders(fleet);
}

std::string describe(const Fleet& fleet) {
  std::string text = fmt::format("starting {} and {} on {}", counted(fleet.machines, "machine"),
                                 counted(fleet.slots.size() - fleet.machines, "spare"),
                                 counted(count_hosts(fleet), "host"));
  std::set<std::string> domains;
  for (const AgentSlot& slot : fleet.slots) domains.insert(slot.host.domain());
  if (domains.size() < count_hosts(fleet))
    text += " in " + counted(domains.size(), "failure domain");
  if (fleet.ignores_racks)
    text += ". They lie under too few of Slurm's switches for the job to outlive one";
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
