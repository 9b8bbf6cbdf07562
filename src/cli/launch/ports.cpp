#include "cli/launch/ports.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <random>

#include "control/control.hpp"
#include "model/errors.hpp"

namespace polder {
namespace {

// Below the ports that Linux gives to outgoing connections.
constexpr unsigned kLowestPort = 10000;
constexpr unsigned kHighestPort = 32000;
constexpr int kAttempts = 2000;

}  // namespace

PortReservation::PortReservation() {
  std::random_device random;
  std::uniform_int_distribution<unsigned> blocks(kLowestPort / kPortsPerAgent,
                                                 kHighestPort / kPortsPerAgent);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    first_ = blocks(random) * kPortsPerAgent;
    sockets_.clear();
    while (reserve(first_ + sockets_.size())) {
      if (sockets_.size() == kPortsPerAgent) return;
    }
  }
  throw UsageError("this host has no free loopback ports. Run fewer machines on it");
}

// The bind is exclusive. Allowing reuse only afterwards admits a listener that also allows it, as
// agents and etcd do, and still refuses another launcher's exclusive bind.
bool PortReservation::reserve(std::uint16_t port) {
  Descriptor socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "reserving a port"));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return false;
  }
  const int yes = 1;
  checked(::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes), "sharing a port");
  sockets_.push_back(std::move(socket));
  return true;
}

}  // namespace polder
