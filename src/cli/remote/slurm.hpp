// What Polder asks of Slurm. Mistakes throw UsageError.
#pragma once

#include <future>
#include <set>

#include "cli/remote/hosts.hpp"
#include "model/ids.hpp"

namespace polder::remote {

// The nodes of the allocation that this process is in.
std::vector<Host> slurm_hosts();

std::vector<std::string> polder_over_slurm(const Host& host, std::string_view subcommand);

// Which nodes the job still has. One that has failed never returns to it.
class Allocation {
 public:
  // By Slurm's last answer. It asks again from time to time, and does not wait.
  bool has_lost(const std::string& node);

 private:
  std::set<std::string> nodes_;  // empty if unknown
  std::future<std::set<std::string>> answer_;
  Time question_due_;
};

// For a launcher that has attached to the job. The second is as release_if_orphaned.
bool is_allocation_running();
void release_for_lost_script(bool may_requeue);

// For a relay.
bool is_in_a_step();
bool was_launched_from_a_node();

// With --no-kill, an allocation may outlive the node of its launcher, and then nothing ends it.
// This requeues or cancels it if it has lost that node.
void release_if_orphaned(bool may_requeue);

}  // namespace polder::remote
