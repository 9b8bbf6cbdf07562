#include "image/files/real_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>

#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder::image {

bool FileStatus::follows(const FileStatus& earlier) const {
  if (!exists() || !earlier.exists()) return false;
  return inode == earlier.inode ? changed_ns >= earlier.changed_ns
                                : changed_ns == earlier.changed_ns && size == earlier.size;
}

FileStatus status_of(const std::string& path, bool follows_links) {
  struct stat status {};
  if (::fstatat(AT_FDCWD, path.c_str(), &status, follows_links ? 0 : AT_SYMLINK_NOFOLLOW) < 0)
    return {errno};
  return {0, status.st_mode, static_cast<std::uint64_t>(status.st_size), status.st_ino,
          status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

std::string folder_of(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == std::string::npos ? "." : path.substr(0, std::max<std::size_t>(slash, 1));
}

std::uint64_t identity_of_folder(const std::string& folder) {
  static const std::string boot = read_at(open_to_read("/proc/sys/kernel/random/boot_id"), 0, 64);
  struct stat status {};
  ::stat(folder.c_str(), &status);
  return digest_of(bytes_in(fmt::format("{} {} {}", boot, status.st_dev, status.st_ino)))[0];
}

std::uint64_t identity_of_view() {
  static const std::uint64_t view =
      identity_of_folder(".") ^ identity_of_folder("/proc/self/ns/mnt");
  return view;
}

bool is_on_home_device(std::string path) {
  struct stat home {};
  struct stat found {};
  while (::stat(path.c_str(), &found) < 0 && path != folder_of(path)) path = folder_of(path);
  return ::stat(".", &home) == 0 && found.st_dev == home.st_dev;
}

Descriptor open_to_read(const std::string& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

Descriptor open_unseen(const std::string& path) {
  return Descriptor(static_cast<int>(::syscall(SYS_open, path.c_str(), O_RDONLY | O_CLOEXEC)));
}

long read_into(const Descriptor& file, std::uint64_t offset, std::span<char> room) {
  std::size_t done = 0;
  while (done < room.size()) {
    const ssize_t more =
        ::pread(file.get(), &room[done], room.size() - done, static_cast<off_t>(offset + done));
    if (more < 0 && done == 0) return -errno;
    if (more <= 0) break;
    done += more;
  }
  return static_cast<long>(done);
}

std::string read_at(const Descriptor& file, std::uint64_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  bytes.resize(std::max(read_into(file, offset, bytes), 0L));
  return bytes;
}

long write_at(const Descriptor& file, std::uint64_t offset, std::string_view bytes) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t more =
        ::pwrite(file.get(), &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (more < 0) return -errno;
    done += more;
  }
  return 0;
}

}  // namespace polder::image
