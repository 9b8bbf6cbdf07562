// Shows other hosts that a run is alive in an archive: its root writes a file there again and
// again. A lock would not do, since a root that is frozen or cut off keeps it, and some file
// systems keep locks to each host.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>

namespace polder {

class ArchiveLease {
 public:
  // Holds it until it is destroyed, or until `is_entitled`, which its own thread asks, says no.
  ArchiveLease(const std::filesystem::path& archive, std::function<bool()> is_entitled);

  // Blocks for a few seconds if a holder has died, and briefly if one is alive. Compares no clocks.
  static bool is_held(const std::filesystem::path& archive);

 private:
  std::jthread thread_;
};

}  // namespace polder
