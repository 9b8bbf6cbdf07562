#include "agent/changes/unsynced.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <utility>

#include "os/files/file_stamp.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

// Beyond that, one sync of the whole file system is quicker.
constexpr std::size_t kMostSingleSyncs = 256;

}  // namespace

void Unsynced::add(const std::string& name) {
  names_.insert(name);
  names_.insert(fs::path(name).parent_path());
}

void Unsynced::sync() {
  for (const std::string& tree : std::exchange(trees_, {})) {
    add(tree);
    std::error_code no_folder;
    if (fs::is_symlink(tree, no_folder)) continue;
    for (fs::recursive_directory_iterator at(tree, no_folder), end; at != end;
         at.increment(no_folder)) {
      names_.insert(at->path());
    }
  }
  const bool are_many = names_.size() > kMostSingleSyncs;
  std::set<std::uint64_t> synced_devices;
  for (const std::string& name : std::exchange(names_, {})) {
    const std::optional<FileStamp> stamp = stamp_of_link(name);
    if (!stamp || !(stamp->is_file() || stamp->is_folder()) ||
        synced_devices.contains(stamp->device))
      continue;
    const Descriptor file(::open(name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file) continue;
    if (are_many) synced_devices.insert(stamp->device);
    const int result = are_many ? ::syncfs(file.get()) : ::fsync(file.get());
    // These three mean that the file system has nothing to sync.
    if (errno != EINVAL && errno != EROFS && errno != ENOTSUP)
      checked(result, "cannot sync " + name);
  }
}

}  // namespace polder::changes
