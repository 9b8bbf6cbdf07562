// What Polder asks of Slurm. Mistakes throw UsageError.
#pragma once

#include <future>
#include <set>
#include <span>

#include "cli/remote/hosts.hpp"
#include "model/ids.hpp"

namespace polder::remote {

// The nodes of the allocation that this process is in.
std::vector<Host> slurm_hosts();

// Fills in what Slurm knows of these nodes. Each lies in this allocation, or in another of the
// user's.
void find_in_allocations(std::vector<Host>& hosts);

// One step, with a task on each of these nodes, which must be able to share it.
bool can_share_a_step(const Host& one, const Host& other);
std::vector<std::string> polder_over_slurm(std::span<const Host> nodes,
                                           std::string_view subcommand);

// Slurm refuses a whole step for one such node.
void drop_lost_nodes(std::vector<Host>& block);

using Nodes = std::optional<std::set<std::string>>;  // none if unknown

// Which nodes a job still has. One that has failed never returns to it.
class Allocation {
 public:
  explicit Allocation(std::string other_job) : other_job_(std::move(other_job)) {}  // as in Host

  // By Slurm's last answer. It asks again from time to time, and does not wait.
  bool has_lost(const std::string& node);

 private:
  std::string other_job_;
  Nodes nodes_;
  std::future<Nodes> answer_;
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
