#include "cli/remote/assignments.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <asio/ip/address.hpp>
#include <numeric>
#include <random>

#include "cli/launch/host_list.hpp"
#include "cli/launch/ports.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/launch/start_over.hpp"
#include "cli/remote/adoption.hpp"
#include "cli/remote/disk_claim.hpp"
#include "cli/remote/results/marks.hpp"
#include "control/control.hpp"
#include "model/errors.hpp"
#include "model/standard_input.hpp"
#include "os/files/files.hpp"
#include "os/files/folder_listing.hpp"
#include "os/net/address.hpp"
#include "os/net/job_key.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

// A login over ssh starts with none of the user's variables. These decide what program runs.
std::map<std::string, std::string> environment_for(const RunOptions& options) {
  std::map<std::string, std::string> environment;
  for (const char* name :
       {"PATH", "LD_LIBRARY_PATH", "PYTHONPATH", "OMP_NUM_THREADS", kInputFileVariable}) {
    if (const char* value = std::getenv(name)) environment[name] = value;
  }
  for (const std::string& name : options.variables) {
    const char* value = std::getenv(name.c_str());
    if (!value) throw UsageError(fmt::format("--env {}: no variable of that name is set", name));
    environment[name] = value;
  }
  return environment;
}

// A new key shuts out whatever is left of an earlier run.
std::string new_key(const fs::path& path) {
  fs::remove(path);
  JobKey::generate().save(path);
  return read_file(path);
}

bool is_numeric(const std::string& host) {
  std::error_code not_numeric;
  asio::ip::make_address(host, not_numeric);
  return !not_numeric;
}

void mark_for_collecting(Order& order, const fs::path& folder, const fs::path& job) {
  order.collect = fs::absolute(folder);
  if (lies_within(order.scratch, order.collect)) {
    throw UsageError(
        "--collect would take in the saves too. Give the results a folder of their own");
  }
  order.marker = mark_folder(folder, job);
}

// Names sort by age.
std::string new_run_name() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return fmt::format("{:012x}{:08x}", now / std::chrono::milliseconds(1), std::random_device()());
}

std::uint16_t port_of(const RunOptions& options, const AgentSlot& slot) {
  return options.port.value_or(kDefaultPort) + slot.place * kPortsPerAgent;
}

}  // namespace

Dispatch begin_dispatch(const RunOptions& options, const Settings& settings, const Fleet& fleet) {
  const SavedDisks saved = survey_disks(options);
  Dispatch dispatch{.sees_saved_disks = saved.in_sight > 0, .saved_file = saved.local_file};
  Order& common = dispatch.common;
  common = {.program = options.program,
            .environment = environment_for(options),
            .working_directory = fs::current_path(),
            .scratch = fs::absolute(scratch_of(options)),
            .key = new_key(options.directory / kKeyFile),
            .run = new_run_name(),
            .earlier_runs = fleet.earlier_runs};
  common.owner = disk_owner(options);
  common.job = saved.job;
  common.former_owner = saved.former_owner;
  common.discarded = saved.discarded;
  common.command = command_of(options);
  common.circumstances = circumstances_of(options);
  std::vector<std::string> hosts;
  for (const AgentSlot& slot : std::span(fleet.slots).first(founders_for(settings))) {
    hosts.push_back(fleet.is_lone                ? kLoopback
                    : !slot.host.address.empty() ? slot.host.address
                                                 : address_for_ssh(options.ssh, slot.host));
  }
  // `localhost` is this host to the user, and would be each host to itself.
  std::vector<std::string> others;
  std::ranges::remove_copy_if(hosts, std::back_inserter(others), is_loopback);
  const auto is_far = [](const AgentSlot& slot) { return !is_loopback(slot.host.name); };
  const auto far =
      std::ranges::find_if(fleet.slots.begin() + std::ssize(hosts), fleet.slots.end(), is_far);
  if (others.empty() && !fleet.is_lone && far != fleet.slots.end())
    others.push_back(far->host.name);
  dispatch.spans_hosts = !others.empty();
  for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
    const std::string host =
        dispatch.spans_hosts && is_loopback(hosts[slot]) ? ip_towards(others) : hosts[slot];
    const std::string ip = ip_of(host).value_or(host);
    dispatch.founders.push_back({host,
                                 dispatch.spans_hosts && is_loopback(ip) ? ip_towards(others) : ip,
                                 port_of(options, fleet.slots[slot])});
  }
  std::vector<std::size_t> first_slots(dispatch.founders.size());
  std::iota(first_slots.begin(), first_slots.end(), 0);
  dispatch.dealt = dealing_order(fleet.slots.size(), first_slots, settings);
  if (fleet.slots.size() > 1) common.founders = dispatch.founders;
  if (!options.collect.empty()) mark_for_collecting(common, options.collect, options.directory);
  return dispatch;
}

Assignments::Assignments(const RunOptions& options, const Settings& settings, const Fleet& fleet,
                         Dispatch dispatch)
    : options_(options), settings_(settings), fleet_(fleet), dispatch_(std::move(dispatch)) {
  const Order& common = dispatch_.common;
  if (!common.marker.empty())
    write_marker(fs::path(common.collect) / common.marker, options.directory);
}

Assignments::~Assignments() {
  std::error_code ignored;
  if (!dispatch_.common.marker.empty())
    fs::remove(fs::path(dispatch_.common.collect) / dispatch_.common.marker, ignored);
}

Assignment Assignments::make(const AgentSlot& slot, Settings settings, bool standby) const {
  const Host& host = slot.host;
  Assignment assignment{host.name,        tree_.routes_to(host.name), dispatch_.common,
                        options_.archive, fleet_.uses_slurm,          settings.cut_off,
                        host.slurm_job};
  Order& order = assignment.order;
  order.name = slot.name;
  order.host = host.name;
  order.workers_on_host = slot.workers_on_host;
  settings.crowded = false;  // only the host can tell
  order.flags = flags_for(settings);
  order.resume_from = settings.resume_from;
  if (settings.start_over) order.new_job = settings.own_job;
  const auto add = [&](std::string flag) { order.flags.push_back(std::move(flag)); };
  add("--domain=" + host.domain());
  add(fmt::format("--port={}", port_of(options_, slot)));
  if (fleet_.is_lone) {
    add(fmt::format("--address={}", kLoopback));
  } else if (!options_.network.empty()) {
    add("--network=" + options_.network);
  } else if (is_numeric(host.name) && !(dispatch_.spans_hosts && is_loopback(host.name))) {
    add("--address=" + host.name);
  }
  if (!options_.archive.empty()) add("--archive=" + options_.archive.string());
  for (const std::string& glob : options_.unprotected) add("--unprotected=" + glob);
  if (standby) add("--standby");
  return assignment;
}

// None if one of them has no name that other hosts could use.
std::vector<std::string> Assignments::block_of(std::size_t number) const {
  const std::size_t pods = settings_.shape.pod_count();
  std::vector<std::string> block;
  for (number %= pods; number < dispatch_.dealt.size() && block.size() < kMostEnvoys;
       number += pods) {
    const std::size_t at = dispatch_.dealt[number];
    const Host& host = fleet_.slots[at].host;
    const std::string& name = at < dispatch_.founders.size() ? dispatch_.founders[at].host
                              : !host.address.empty()        ? host.address
                                                             : host.name;
    if (fleet_.is_lone || (dispatch_.spans_hosts && is_loopback(name))) return {};
    block.push_back(format_address({name, port_of(options_, fleet_.slots[at])}));
  }
  return block;
}

Assignment Assignments::first(std::size_t slot) const {
  Assignment assignment = make(fleet_.slots.at(slot), settings_, slot >= fleet_.machines);
  const std::size_t number = std::ranges::find(dispatch_.dealt, slot) - dispatch_.dealt.begin();
  assignment.order.flags.push_back(fmt::format("--host-number={}", number));
  if (const std::vector<std::string> block = block_of(number); !block.empty())
    assignment.order.flags.push_back(fmt::format("--block={}", fmt::join(block, ",")));
  if (slot < founder_count()) assignment.order.saved_file = dispatch_.saved_file;
  return assignment;
}

Assignment Assignments::again(std::size_t slot, const std::vector<std::string>& hints) const {
  Assignment assignment = make(fleet_.slots.at(slot), settings_, true);
  for (const std::string& hint : hints) assignment.order.flags.push_back("--hints=" + hint);
  return assignment;
}

}  // namespace polder::remote
