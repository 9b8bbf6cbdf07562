// Chooses an agent's folder: disk0, disk1 and so on, in a folder that hosts may or may not share.
#pragma once

#include <filesystem>
#include <string>

namespace polder::remote {

struct Claimant {
  std::string owner;  // the launcher's --dir, as seen from the scratch folder
  std::string run;
  std::string machine;
};

// The first of the owner's that is free. So each finds an agent again in a resume, in whatever
// order the hosts are named. Within a run, a folder stays with the machine that took it. Throws
// UsageError where a new folder would hide a save.
std::filesystem::path claim_disk(const std::filesystem::path& scratch, const Claimant& claimant);

}  // namespace polder::remote
