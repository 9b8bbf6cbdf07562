#include "os/files/file_stamp.hpp"

#include <fcntl.h>
#include <sys/sysmacros.h>

namespace polder {
namespace {

FileTime time_of(const statx_timestamp& time) {
  return FileTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

std::optional<FileStamp> examine(int folder, const char* path, int flags) {
  struct statx status {};
  if (::statx(folder, path, flags, STATX_BASIC_STATS | STATX_BTIME, &status) != 0) {
    return std::nullopt;
  }
  return FileStamp{.inode = status.stx_ino,
                   .size = status.stx_size,
                   .born = status.stx_mask & STATX_BTIME ? time_of(status.stx_btime) : FileTime(),
                   .modified = time_of(status.stx_mtime),
                   .changed = time_of(status.stx_ctime),
                   .accessed = time_of(status.stx_atime),
                   .mode = status.stx_mode,
                   .owner = status.stx_uid,
                   .group = status.stx_gid,
                   .links = status.stx_nlink,
                   .device = makedev(status.stx_dev_major, status.stx_dev_minor)};
}

}  // namespace

std::optional<FileStamp> stamp_of(const std::filesystem::path& path) {
  return examine(AT_FDCWD, path.c_str(), 0);
}

std::optional<FileStamp> stamp_of(const Descriptor& file) {
  return examine(file.get(), "", AT_EMPTY_PATH);
}

std::optional<FileStamp> stamp_of_link(const std::filesystem::path& path) {
  return examine(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW);
}

std::optional<FileStamp> fresh_stamp_of(const std::filesystem::path& path) {
  const std::optional<FileStamp> cached = stamp_of(path);
  if (!cached || !cached->is_file()) return cached;
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return file ? stamp_of(file) : cached;
}

std::optional<FileStamp> fresh_stamp_of(const Descriptor& file) {
  return examine(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC);
}

}  // namespace polder
