#include "files/changes/unsynced.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <utility>

#include "os/files/disk_watch.hpp"
#include "os/files/file_stamp.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

// Beyond that, one sync of the whole file system is quicker.
constexpr std::size_t kMostSingleSyncs = 256;
// A large file is written out in pieces, so that the watch sees a slow disk get on.
constexpr off_t kPieceBytes = off_t{32} << 20;

// The name is gone, was never one, or is closed to this process.
void require_out_of_reach(const std::string& name) {
  constexpr std::array kErrors{ENOENT, ENOTDIR, ESTALE, ELOOP,      ENAMETOOLONG,
                               EINVAL, EACCES,  EPERM,  EWOULDBLOCK};
  if (std::ranges::count(kErrors, errno) == 0) checked(-1, "cannot sync " + name);
}

void require_synced(int result, const std::string& name) {
  if (result < 0 && errno != EINVAL && errno != ENOTSUP) checked(result, "cannot sync " + name);
}

}  // namespace

void Unsynced::add(const std::string& name) {
  names_.insert(name);
  names_.insert(fs::path(name).parent_path());
}

void Unsynced::sync(DiskWatch* watch) {
  const auto stop_watching = [](DiskWatch* its) {
    if (its != nullptr) its->end();
  };
  const std::unique_ptr<DiskWatch, decltype(stop_watching)> until_return(watch);
  const auto note_progress = [&] {
    if (watch != nullptr) watch->begin();
  };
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
  for (const std::string& name : names_) {
    note_progress();
    const std::optional<FileStamp> stamp = stamp_of_link(name);
    if (!stamp) require_out_of_reach(name);
    if (!stamp || !(stamp->is_file() || stamp->is_folder()) ||
        synced_devices.contains(stamp->device))
      continue;
    const Descriptor file(::open(name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file) {
      require_out_of_reach(name);
      continue;
    }
    for (off_t at = 0; std::cmp_less(at + kPieceBytes, stamp->size); at += kPieceBytes) {
      const int result = ::sync_file_range(file.get(), at, kPieceBytes,
                                           SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
      if (result < 0 && errno == ENOSYS) break;
      require_synced(result, name);
      note_progress();
    }
    require_synced(::fsync(file.get()), name);
    if (!are_many) continue;
    stop_watching(watch);  // as nothing tells how far this gets
    synced_devices.insert(stamp->device);
    require_synced(::syncfs(file.get()), name);
  }
  names_.clear();
}

}  // namespace polder::changes
