// What Polder asks of Slurm. Mistakes throw UsageError.
#pragma once

#include "cli/remote/hosts.hpp"

namespace polder::remote {

// The nodes of the allocation that this process is in.
std::vector<Host> slurm_hosts();

std::vector<std::string> polder_over_slurm(const Host& host, std::string_view subcommand);

// For a relay.
bool is_in_a_step();
bool was_launched_from_a_node();

// With --no-kill, an allocation may outlive the node of its launcher, and then nothing ends it.
// This requeues or cancels it if it has lost that node.
void release_if_orphaned(bool may_requeue);

}  // namespace polder::remote
