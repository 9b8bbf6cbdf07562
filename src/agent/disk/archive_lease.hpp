// Shows other hosts that a run is alive in an archive: its root writes a file there again and
// again. A lock would not do, since a root that is frozen or cut off keeps it, and some file
// systems keep locks to each host.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <string>
#include <thread>

namespace polder {

class ArchiveLease {
 public:
  // Holds it until it is destroyed, or until `is_entitled`, which its own thread asks, says no.
  ArchiveLease(const std::filesystem::path& archive, std::function<bool()> is_entitled);

  // Blocks for a few seconds if a holder has died, and briefly if one is alive. Compares no clocks.
  static bool is_held(const std::filesystem::path& archive);
  // Differs after each renewal.
  static std::string mark(const std::filesystem::path& archive);

  // The file then stays at the end, since another holder is alive.
  void give_way() { *has_given_way_ = true; }

 private:
  std::shared_ptr<std::atomic<bool>> has_given_way_ = std::make_shared<std::atomic<bool>>();
  std::jthread thread_;
};

}  // namespace polder
