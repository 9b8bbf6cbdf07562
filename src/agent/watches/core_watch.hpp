// Finds that the agent is short of a core. A pause does not look like that, as it is not queuing.
#pragma once

#include <fstream>

#include "protocol/timer.hpp"

namespace polder {

class CoreWatch {
 public:
  // Call it on the agent's thread, at every turn. It looks once a second.
  bool is_starved(Time now) {
    if (now < looked_ + 1s) return false;
    std::int64_t running_ns = 0;
    std::int64_t queued_ns = 0;
    std::ifstream("/proc/thread-self/schedstat") >> running_ns >> queued_ns;
    const Duration queued = Duration(queued_ns) - std::exchange(queued_, Duration(queued_ns));
    return 10 * queued > now - std::exchange(looked_, now);
  }

 private:
  Time looked_;
  Duration queued_{};
};

}  // namespace polder
