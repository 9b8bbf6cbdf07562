// What an agent takes from the list of a job's hosts.
#pragma once

#include "cli/launch/run_options.hpp"

namespace polder {

// Each costs a name lookup. If all of them are down, the rest of the block call the keepers.
constexpr std::size_t kMostEnvoys = 8;

// The hosts in the order in which they are dealt around the pods. Founders trade places with the
// hosts that would get the keepers' seats, so that no keeper is also the envoy of another block.
std::vector<std::size_t> dealing_order(std::size_t hosts, const std::vector<std::size_t>& founders,
                                       const Settings& settings);

// Sets the agent's host number and block, from --peers or else from a launcher's excerpt of that
// list. It may block on name lookups. Throws UsageError for a bad address.
void place_among_hosts(AgentOptions& agent, const RunOptions& options);

}  // namespace polder
