// How many agents a job gets on each of its hosts.
#pragma once

#include <set>

#include "cli/launch/run_options.hpp"
#include "cli/remote/hosts.hpp"

namespace polder {

// The place of one agent. A lost agent's successor gets the same.
struct AgentSlot {
  remote::Host host;
  std::string name;
  unsigned place = 0;  // among the agents of its host
  std::uint64_t workers_on_host = 0;
  bool is_drained = false;  // or taken from the allocation
  bool was_silent = false;  // when the last run ended
  POLDER_FIELDS(host, name, place, workers_on_host, is_drained, was_silent)
};

struct Fleet {
  std::vector<AgentSlot>
      slots;              // spares last. Neighbours are on different hosts, if there are several
  unsigned machines = 0;  // without spares
  bool is_lone = false;
  bool uses_slurm = false;
  bool ignores_racks = false;             // Slurm's, which are too few or too uneven
  bool has_save = false;                  // so a run can begin with the hosts that answer
  std::vector<std::string> earlier_runs;  // of this launcher, as in Order
  POLDER_FIELDS(slots, machines, is_lone, uses_slurm, ignores_racks, has_save, earlier_runs)
};

// These throw UsageError.
Fleet deal_out(std::vector<remote::Host> hosts, const RunOptions& options);
Fleet assemble_fleet(const RunOptions& options);

// Adds spares until that host has so many agents. False if it had them already.
bool give_agents_to(Fleet& fleet, const std::string& host, std::size_t count);

// As spares, all or none. One that was drained gets its slots back. Returns the slots to start.
std::vector<std::size_t> add_spare_hosts(Fleet& fleet, const std::vector<remote::Host>& hosts);

// Adds spares on the other hosts, until those have the job's machines. It adds none, and returns
// false, unless they are most of the hosts and can protect each pod.
bool make_up_for(Fleet& fleet, const std::set<std::string>& missing, const RunOptions& options);

// Sorted.
std::size_t count_hosts(const Fleet& fleet);
std::string host_names(const Fleet& fleet);

// For another attempt: spares and the other hosts take the place of each host that had a drain.
// Silent hosts go last. False if none is left.
bool leave_out_drained(Fleet& fleet);

// So that the start rests on none of them.
void put_silent_last(Fleet& fleet);

// For the user, with a warning if some host gets more workers than it has slots.
std::string describe(const Fleet& fleet);

}  // namespace polder
