#pragma once

#include <cstdint>
#include <vector>

#include "os/descriptor.hpp"

namespace polder {

inline constexpr const char* kLoopback = "127.0.0.1";

// One agent's free loopback ports. While this exists no other launcher picks them and the kernel
// hands them to nobody, yet the agent can listen on them.
class PortReservation {
 public:
  PortReservation();  // throws UsageError if none are free

  std::uint16_t first() const { return first_; }

 private:
  bool reserve(std::uint16_t port);

  std::uint16_t first_ = 0;
  std::vector<Descriptor> sockets_;
};

}  // namespace polder
