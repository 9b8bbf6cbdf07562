// Finds a machine that is about to write into the folder beneath a mount point, where the others
// have the shared one. A few witnesses tell all machines which folders they see. See
// journal/missing-mounts.md.
#pragma once

#include "protocol/agent_options.hpp"
#include "protocol/timer.hpp"

namespace polder::changes {

struct FolderSight {
  std::uint64_t inode = 0;
  std::int64_t born_ns = 0;  // zero if the file system does not say
  bool is_mount = false;
  std::uint64_t device = 0;  // only of a tmpfs, since two of those can be alike in all else
  POLDER_FIELDS(inode, born_ns, is_mount, device)
};

bool tells_of_folders(const StoreEntry& entry);

class SharedFolders {
 public:
  explicit SharedFolders(const AgentOptions& options) : options_(options) {}

  void begin(const Plan& plan);
  void hear(const StoreEntry& entry);

  // What a witness has to announce, until it has heard that itself.
  std::map<std::string, std::string> unheard_notices() const;
  bool awaits_witnesses() const;

  // Throws inputs::Changed if a change to this absolute path would not reach the shared folder.
  void require_mount_of(const std::filesystem::path& path) const;

 private:
  using Sights = std::map<std::string, FolderSight>;  // by real path

  std::optional<FolderSight> shared_at(const std::string& folder) const;

  const AgentOptions& options_;
  std::uint64_t run_ = 0;
  std::size_t witnesses_ = 0;
  Time began_;
  std::filesystem::path collected_;
  std::map<std::string, std::string> own_notice_;
  std::map<std::string, Sights> heard_;  // by key
};

}  // namespace polder::changes
