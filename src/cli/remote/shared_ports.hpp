// Slurm jobs may share nodes, so each needs ports that no other has on any of them.
#pragma once

#include <cstdint>
#include <set>

namespace polder::remote {

using Ports = std::set<std::uint16_t>;

Ports listening_ports();  // on this host

// The first of a free block for so many agents. Jobs that start together cannot see each other's,
// so each number begins its search elsewhere. Throws UsageError if none is free.
std::uint16_t free_port_block(std::uint64_t job_number, unsigned agents, const Ports& taken);

}  // namespace polder::remote
