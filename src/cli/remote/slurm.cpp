#include "cli/remote/slurm.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <regex>

#include "model/errors.hpp"
#include "os/process/process.hpp"

namespace polder::remote {
namespace {

// Tells a step where its launcher runs, if that is on one of the job's nodes.
constexpr const char* kScriptNode = "POLDER_SCRIPT_NODE";

constexpr Duration kQuestionGap = std::chrono::seconds(20);

// Of a line of scontrol's.
std::map<std::string, std::string> fields_of(const std::string& line) {
  std::map<std::string, std::string> fields;
  for (const std::string& word : words_of(line)) {
    const std::size_t equals = word.find('=');
    fields.try_emplace(word.substr(0, equals), word.substr(equals + 1));
  }
  return fields;
}

// The number of one of an array's tasks also names the others.
std::map<std::string, std::string> fields_of_job(const std::string& number) {
  for (const std::string& line : output_of({"scontrol", "--oneliner", "show", "job", number})) {
    if (auto fields = fields_of(line); fields["JobId"] == number) return fields;
  }
  return {};
}

std::vector<std::string> names_in(const std::string& node_list) {
  return output_of({"scontrol", "show", "hostnames", node_list});
}

// A heterogeneous job has several, each with its own number and variables.
struct JobPart {
  std::optional<unsigned> place;

  const char* variable(const std::string& name) const {
    return std::getenv((place ? fmt::format("{}_HET_GROUP_{}", name, *place) : name).c_str());
  }
};

std::vector<JobPart> parts_of_job() {
  std::vector<JobPart> parts;
  for (JobPart part{0}; part.variable("SLURM_JOB_NODELIST"); part = {parts.size()})
    parts.push_back(part);
  if (parts.empty()) parts.emplace_back();
  return parts;
}

// Of that job, or else of this process's. None if Slurm cannot tell, or if ours is not running.
Nodes allocated_nodes(const std::string& other_job) try {
  std::set<std::string> nodes;
  const auto add = [&](const std::string& list) {
    std::ranges::copy(names_in(list), std::inserter(nodes, nodes.end()));
  };
  if (!other_job.empty()) {  // scontrol forgets a job soon after its end
    for (const std::string& line : output_of({"squeue", "--me", "-h", "-tR,S", "-o%A %N"})) {
      if (line.starts_with(other_job + ' ')) add(words_of(line).back());
    }
    return nodes;
  }
  for (const JobPart& part : parts_of_job()) {
    const char* number = part.variable("SLURM_JOB_ID");
    if (!number) return std::nullopt;
    auto job = fields_of_job(number);
    if (job["JobState"] != "RUNNING") return std::nullopt;
    add(job["NodeList"]);
  }
  return nodes;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// A step that asks for no GPUs takes over the job's request. One for the whole job fits on no
// single node, and one for each task leaves the agent few. Empty for any other.
std::map<std::string, unsigned> gpus_by_node(const JobPart& part) {
  const char* job = part.variable("SLURM_JOB_ID");
  if (!job || (!part.variable("SLURM_GPUS") && !part.variable("SLURM_GPUS_PER_TASK"))) return {};
  static const std::regex kGpus(R"((?:^|,)gpu(?::[^:(,]+)?:(\d{1,6})\()");  // gpu:a100:2(IDX:0,3)
  std::map<std::string, unsigned> gpus;
  bool is_ours = false;
  for (const std::string& line : output_of({"scontrol", "--details", "show", "job", job})) {
    auto fields = fields_of(line);
    if (fields.contains("JobId")) is_ours = fields["JobId"] == job;
    if (!is_ours || !fields.contains("Nodes")) continue;
    const std::string& resources = fields["GRES"];
    unsigned count = 0;
    for (std::sregex_iterator match(resources.begin(), resources.end(), kGpus), end; match != end;
         ++match) {
      count += std::stoul(match->str(1));
    }
    for (const std::string& node : names_in(fields["Nodes"])) gpus[node] = count;
  }
  return gpus;
}

// The leaf switch or the block of each node. Empty if Slurm has no topology.
std::map<std::string, std::string> racks_by_node() try {
  std::map<std::string, std::string> racks;
  for (const std::string& line : output_of({"scontrol", "show", "topology"})) {
    auto fields = fields_of(line);
    const std::string& rack = fields[fields["Level"] == "0" ? "SwitchName" : "BlockName"];
    if (rack.empty() || fields["Nodes"].empty()) continue;
    for (const std::string& node : names_in(fields["Nodes"])) racks.try_emplace(node, rack);
  }
  return racks;
} catch (const UsageError&) {
  return {};
}

// A node that has failed is no longer in the allocation, but it is still in its variables.
std::vector<Host> working_nodes(const std::string& list) {
  std::vector<Host> hosts;
  for (const std::string& line :
       output_of({"scontrol", "--all", "--oneliner", "show", "node", list})) {
    auto fields = fields_of(line);
    if (!fields.contains("NodeName") || fields["State"].starts_with("DOWN")) continue;
    const std::string& address = fields["NodeAddr"];
    hosts.push_back({.name = fields["NodeName"], .address = address, .slurm_address = address});
  }
  if (hosts.empty()) throw UsageError(fmt::format("Slurm has no working node among {}", list));
  return hosts;
}

std::vector<Host> hosts_of(const JobPart& part) {
  const char* list = part.variable("SLURM_JOB_NODELIST");
  if (!list) throw UsageError("SLURM_JOB_NODELIST is not set. Give --hosts or --local");
  std::vector<Host> hosts = working_nodes(list);
  const std::map<std::string, unsigned> gpus = gpus_by_node(part);
  for (Host& host : hosts) {
    host.part = part.place;
    if (gpus.contains(host.name)) host.gpus = gpus.at(host.name);
  }
  return hosts;
}

// A node that lies in an allocation of this user's other than ours.
Host borrowed_node(const std::string& name) {
  const std::vector<std::string> jobs =
      output_of({"squeue", "--me", "-h", "-tR", "-o%A", "--nodelist=" + name});
  if (jobs.size() != 1) {
    throw UsageError(fmt::format(
        "{} of your running Slurm jobs have {}, and exactly one must. Get nodes with `salloc "
        "--no-shell --no-kill --exclusive`. No host was added",
        jobs.size(), name));
  }
  Host node = working_nodes(name).front();
  node.slurm_job = jobs.front();
  return node;
}

}  // namespace

std::vector<Host> slurm_hosts() {
  std::vector<Host> hosts;
  std::set<std::string> names;  // two parts may share a node
  for (const JobPart& part : parts_of_job()) {
    std::ranges::copy_if(hosts_of(part), std::back_inserter(hosts),
                         [&](const Host& host) { return names.insert(host.name).second; });
  }
  std::map<std::string, std::string> racks = racks_by_node();
  for (Host& host : hosts) host.rack = racks[host.name];
  return hosts;
}

void find_in_allocations(std::vector<Host>& hosts) {
  const std::vector<Host> own = slurm_hosts();
  const std::set<std::string> held = allocated_nodes({}).value_or(std::set<std::string>());
  std::map<std::string, std::string> racks = racks_by_node();
  for (Host& host : hosts) {
    const auto known = std::ranges::find(own, host.name, &Host::name);
    const std::string rack = host.rack.empty() ? racks[host.name] : host.rack;
    host = !held.contains(host.name) ? borrowed_node(host.name)
           : known != own.end()      ? *known
                                     : working_nodes(host.name).front();
    host.rack = rack;
  }
}

void drop_lost_nodes(std::vector<Host>& block) {
  if (const Nodes held = allocated_nodes(block.front().slurm_job))
    std::erase_if(block, [&](const Host& node) { return !held->contains(node.name); });
}

bool Allocation::has_lost(const std::string& node) {
  if (answer_.valid() && answer_.wait_for(Duration()) == std::future_status::ready) {
    nodes_ = answer_.get();
    question_due_ = Time::clock::now() + kQuestionGap;
  }
  if (nodes_ && !nodes_->contains(node)) return true;
  if (!answer_.valid() && Time::clock::now() >= question_due_)
    answer_ = std::async(std::launch::async, allocated_nodes, other_job_);
  return false;
}

bool can_share_a_step(const Host& one, const Host& other) {
  return one.slurm_job == other.slurm_job && one.part == other.part && one.gpus == other.gpus;
}

std::vector<std::string> polder_over_slurm(std::span<const Host> nodes,
                                           std::string_view subcommand) {
  const Host& host = nodes.front();
  // These are meant for the user's own steps. They would send the relay's messages to a file, label
  // them or echo them through a terminal, or keep the agent from the whole node and its GPUs.
  std::vector<std::string> command = words_of(
      "env -u SLURM_STDINMODE -u SLURM_STDOUTMODE -u SLURM_STDERRMODE -u SRUN_INPUT -u SRUN_OUTPUT "
      "-u SRUN_ERROR -u SLURM_UNBUFFEREDIO -u SLURM_LABELIO -u SLURM_EXACT -u SLURM_EXCLUSIVE "
      "-u SRUN_CPUS_PER_TASK -u SLURM_GPUS -u SLURM_GPUS_PER_TASK "
      "-u SLURM_GPU_BIND -u SLURM_NTASKS_PER_GPU");
  if (!host.slurm_job.empty()) {
    static const std::regex kOfAllocation("SLURM_(?!CONF|ARRAY_|SUBMIT_).*");
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string name(*entry, std::strcspn(*entry, "="));
      if (std::regex_match(name, kOfAllocation) || name == kScriptNode)
        command.insert(command.end(), {"-u", name});
    }
  } else if (const char* node = std::getenv("SLURMD_NODENAME")) {
    command.push_back(fmt::format("{}={}", kScriptNode, node));
  }
  // Whatever befalls one node must end no task on another.
  const std::vector<std::string> srun = words_of(fmt::format(
      "SLURM_OOM_KILL_STEP=0 srun --no-kill --kill-on-bad-exit=0 --wait=0 --nodes={0} --ntasks={0} "
      "--ntasks-per-node=1 --overlap --whole --cpu-bind=none --mpi=none --export=ALL "
      "--job-name=polder",
      nodes.size()));
  command.insert(command.end(), srun.begin(), srun.end());
  if (!host.slurm_job.empty()) command.push_back("--jobid=" + host.slurm_job);
  if (host.part) command.push_back(fmt::format("--het-group={}", *host.part));
  if (host.gpus) command.push_back(fmt::format("--gpus-per-node={}", *host.gpus));
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), &Host::name);
  command.insert(command.end(), {fmt::format("--nodelist={}", fmt::join(names, ",")), own_program(),
                                 std::string(subcommand)});
  return command;
}

bool is_allocation_running() { return allocated_nodes({}).has_value(); }

void release_for_lost_script(bool may_requeue) {
  if (const char* node = std::getenv("SLURMD_NODENAME")) ::setenv(kScriptNode, node, 1);
  release_if_orphaned(may_requeue);
}

bool is_in_a_step() { return std::getenv("SLURM_STEP_ID") != nullptr; }

bool was_launched_from_a_node() { return std::getenv(kScriptNode) != nullptr; }

void release_if_orphaned(bool may_requeue) {
  const char* number = std::getenv("SLURM_JOB_ID");
  const char* script_node = std::getenv(kScriptNode);
  if (!number || !script_node) return;
  try {
    auto job = fields_of_job(number);
    if (job["JobState"] != "RUNNING") return;
    const std::vector<std::string> nodes = names_in(job["NodeList"]);
    if (nodes.empty() || std::ranges::count(nodes, script_node) > 0) return;
    const std::string name = job.contains("ArrayTaskId")
                                 ? fmt::format("{}_{}", job["ArrayJobId"], job["ArrayTaskId"])
                                 : number;
    // In any other mode, a requeued job empties the file with the lines that were printed.
    const char* mode = std::getenv("SLURM_OPEN_MODE");
    if (may_requeue && job["Requeue"] == "1" && mode && mode[0] == 'a') {
      output_of({"scontrol", "requeue", name});
    } else {
      output_of({"scancel", name});
    }
  } catch (const UsageError&) {
    return;  // the controller is busy, or another relay was first
  }
}

}  // namespace polder::remote
