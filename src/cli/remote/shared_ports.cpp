#include "cli/remote/shared_ports.hpp"

#include <fstream>

#include "control/control.hpp"
#include "model/errors.hpp"

namespace polder::remote {
namespace {

constexpr unsigned kPorts = 24576;  // they end below those that Linux gives to outgoing connections
constexpr std::string_view kListening = "0A";

}  // namespace

Ports listening_ports() {
  Ports ports;
  for (const char* path : {"/proc/net/tcp", "/proc/net/tcp6"}) {
    std::ifstream table(path);
    for (std::string row, local, remote, state, rest;
         std::getline(table >> row >> local >> remote >> state, rest);) {
      if (state == kListening)
        ports.insert(std::stoul(local.substr(local.find(':') + 1), nullptr, 16));
    }
  }
  return ports;
}

std::uint16_t free_port_block(std::uint64_t job_number, unsigned agents, const Ports& taken) {
  const unsigned size = agents * kPortsPerAgent;
  const unsigned blocks = kPorts / size;
  // Backwards, since the jobs with the next numbers may be starting too.
  for (unsigned step = blocks; step > 0; --step) {
    const std::uint16_t first = kDefaultPort + (job_number + step) % blocks * size;
    if (taken.lower_bound(first) == taken.lower_bound(first + size)) return first;
  }
  throw UsageError("no block of ports is free on all nodes. Ask Slurm for --exclusive nodes");
}

}  // namespace polder::remote
