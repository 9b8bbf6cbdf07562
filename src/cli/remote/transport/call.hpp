// One ssh or srun, with its standard streams.
#pragma once

#include <array>
#include <optional>

#include "cli/remote/transport/wire.hpp"
#include "os/descriptor.hpp"

namespace polder::remote {

inline constexpr unsigned kCallsToStart = 3;  // a busy sshd drops some

class Call {
 public:
  explicit Call(const std::vector<std::string>& command);
  ~Call();

  // An srun has a child that kills the step, and so the agent, if that srun dies.
  void spare_the_agent() const;

  // Gives the last request time to arrive, and the relay time to end.
  void await_end(Duration patience);

  std::optional<Wire> wire;
  std::optional<Wire> complaints;

 private:
  pid_t pid_ = 0;
  std::array<Descriptor, 3> ends_;
};

}  // namespace polder::remote
