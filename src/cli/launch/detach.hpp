// Starts processes that, unlike a Process, outlive this one.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "os/descriptor.hpp"

namespace polder {

struct Streams {
  std::optional<int> input;  // none for /dev/null
  int output = STDOUT_FILENO;
  int error = STDERR_FILENO;
};

// Without a `group` the child leads a session of its own, where the kernel does not wake it from a
// pause when we die. Processes that share a group have to stay in our session. Group 0 is a new
// one.
pid_t detach(const std::vector<std::string>& command, Streams streams,
             std::optional<pid_t> group = {});

}  // namespace polder
