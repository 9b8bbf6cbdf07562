#include "cli/remote/disk_claim.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "agent/disk/folder.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRunPrefix = "run-";

// Some shared file systems keep locks to each host, as BeeGFS does by default. But on all of them,
// only one host can make a directory.
bool take_for_run(const fs::path& claims, const std::string& run, std::string machine) {
  std::ranges::replace(machine, '/', '+');
  const fs::path token = claims / (kRunPrefix + run);
  if (!fs::create_directory(token)) return fs::exists(token / machine);
  fs::create_directory(token / machine);
  for (const fs::path& path : list_directory(claims)) {
    if (path != token && path.filename().native().starts_with(kRunPrefix)) fs::remove_all(path);
  }
  return true;
}

}  // namespace

DiskClaim claim_disk(const fs::path& scratch, const std::string& run, const std::string& machine) {
  for (unsigned number = 0;; ++number) {
    const fs::path folder = scratch / fmt::format("disk{}", number);
    if (!is_free_for_a_machine(folder)) continue;
    mark_machine_folder(folder);
    const fs::path claims = folder / "claim";
    std::optional<DirectoryLock> lock = DirectoryLock::try_take(claims);
    if (!lock || DirectoryLock::is_held(folder)) continue;  // by an agent that has lost its relay
    if (take_for_run(claims, run, machine)) return {folder, std::move(*lock)};
  }
}

}  // namespace polder::remote
