#include "os/files/time_stamps.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "os/descriptor.hpp"

namespace polder {

using namespace std::chrono_literals;

std::chrono::nanoseconds tick_of(FileTime stamp) {
  return stamp.time_since_epoch() % 1s == 0s ? 2020ms : 20ms;
}

bool is_at_rest(FileTime stamp) { return abs(FileTime::clock::now() - stamp) > tick_of(stamp); }

bool can_stamp_stores(const std::filesystem::path& file) {
  struct statfs system {};
  return ::statfs(file.c_str(), &system) == 0 && system.f_type != TMPFS_MAGIC;
}

bool make_stores_stamp(const std::filesystem::path& file) {
  const Descriptor opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct statfs system {};
  if (::fstatfs(opened.get(), &system) < 0 || system.f_type == TMPFS_MAGIC) return false;
  // An overlay has no pages of its own, and passes on only the slower call. A file system that is
  // read-only may refuse either, and has nothing to write.
  if (system.f_type == OVERLAYFS_SUPER_MAGIC) {
    ::fdatasync(opened.get());
  } else {
    ::sync_file_range(
        opened.get(), 0, 0,
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  }
  return true;
}

}  // namespace polder
