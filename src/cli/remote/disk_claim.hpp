// Chooses an agent's folder: disk0, disk1 and so on, in a folder that hosts may or may not share.
#pragma once

#include <string>

#include "agent/disk/lock.hpp"

namespace polder::remote {

struct DiskClaim {
  std::filesystem::path folder;
  DirectoryLock lock;  // against other relays, as far as the file system's locks reach
};

// The first that is free. So each finds an agent again in a resume, in whatever order the hosts are
// named. Within a run, a folder stays with the machine that took it.
DiskClaim claim_disk(const std::filesystem::path& scratch, const std::string& run,
                     const std::string& machine);

}  // namespace polder::remote
