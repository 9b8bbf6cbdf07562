// `polder stand-in`: represents a block of agents on other hosts, each by a MachineLink. It
// outlives the launcher. See journal/one-stand-in-for-a-block.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace polder::remote {

// Standard input is the Tether, which says when each of these folders has an assignment. SIGUSR1
// stops the job, SIGTERM drains all the agents, and SIGUSR2 kills them.
int run_stand_in(const std::vector<std::filesystem::path>& directories);

// Drains only the agent of this folder. Returns as DirectoryLock::signal does.
bool ask_to_drain(pid_t stand_in, const std::filesystem::path& directory);

}  // namespace polder::remote
