#include "image/files/real_file.hpp"

#include <fcntl.h>
#include <sys/syscall.h>

#include <filesystem>
#include <optional>

#include "model/bytes.hpp"
#include "model/operations.hpp"

namespace polder::image {

namespace {

constexpr int kMostLinks = 40;

}  // namespace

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

FileStatus fresh_status_of(const std::string& path) {
  open_unseen(path);
  return status_of(path);
}

bool is_within(const std::string& path, const std::string& folder) {
  return path == folder || path.starts_with(folder + '/');
}

std::string real_path(const std::string& path, bool follows_last_link) {
  namespace fs = std::filesystem;
  fs::path whole = fs::absolute(path);
  for (int links = 0; links < kMostLinks; ++links) {
    std::error_code error;
    const fs::path folder = fs::weakly_canonical(whole.parent_path(), error);
    whole = (error ? whole : folder / whole.filename()).lexically_normal();
    if (!whole.has_filename()) whole = whole.parent_path();
    const fs::path target = follows_last_link ? fs::read_symlink(whole, error) : fs::path();
    if (target.empty()) break;
    whole = whole.parent_path() / target;
  }
  return whole;
}

std::vector<std::string> folders_on_mount(const std::string& path) {
  std::vector<std::string> folders;
  std::optional<std::array<std::uint64_t, 3>> mount;
  for (std::string folder = path; folder != "/";) {
    folder = folder_of(folder);
    struct statx status {};
    if (::syscall(SYS_statx, AT_FDCWD, folder.c_str(), 0, STATX_MNT_ID, &status) == 0) {
      const std::array<std::uint64_t, 3> own{status.stx_mnt_id, status.stx_dev_major,
                                             status.stx_dev_minor};
      if (std::exchange(mount, own).value_or(own) != own) break;
    }
    folders.push_back(folder);
  }
  return folders;
}

std::uint64_t short_digest(std::string_view bytes) { return digest_of(bytes_in(bytes))[0]; }

Descriptor open_to_read(const std::string& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

Descriptor open_unseen(const std::string& path, int flags) {
  return Descriptor(static_cast<int>(::syscall(SYS_open, path.c_str(), flags | O_CLOEXEC, 0600)));
}

long link_unseen(const std::string& path, const std::string& link) {
  return ::syscall(SYS_link, path.c_str(), link.c_str());
}

Descriptor create_unseen(const std::string& path, int flags) {
  const std::string failure = "cannot write " + path;
  return Descriptor(checked(open_unseen(path, O_RDWR | O_CREAT | flags).release(), failure));
}

void sync_path(const std::string& path) {
  if (const Descriptor file = open_unseen(path))
    checked(::fsync(file.get()), "cannot write " + path);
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

long copy_range(const Descriptor& from, std::uint64_t start, const Descriptor& to,
                std::uint64_t offset, std::uint64_t size) {
  auto in = static_cast<off_t>(start);
  auto out = static_cast<off_t>(offset);
  long more = 1;
  for (; size > 0 && more > 0; size -= more)
    more = ::copy_file_range(from.get(), &in, to.get(), &out, size, 0);
  return more < 0 ? -errno : 0;
}

}  // namespace polder::image
