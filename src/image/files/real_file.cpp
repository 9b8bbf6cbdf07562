#include "image/files/real_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <csignal>
#include <filesystem>
#include <optional>
#include <random>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "os/ipc/write_notice.hpp"

namespace polder::image {

namespace {

constexpr int kMostLinks = 40;

FileStatus status_in(const struct stat& status) {
  return {0, status.st_mode, static_cast<std::uint64_t>(status.st_size), status.st_ino,
          status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec};
}

}  // namespace

FileStatus status_of(const std::string& path, bool follows_links) {
  struct stat status {};
  if (::fstatat(AT_FDCWD, path.c_str(), &status, follows_links ? 0 : AT_SYMLINK_NOFOLLOW) < 0)
    return {errno};
  return status_in(status);
}

FileStatus status_of(const Descriptor& file) {
  struct stat status {};
  return ::syscall(SYS_fstat, file.get(), &status) < 0 ? FileStatus{errno} : status_in(status);
}

std::optional<struct stat> stat_unseen(const std::string& path, bool follows_links) {
  struct stat status {};
  const int flags = follows_links ? 0 : AT_SYMLINK_NOFOLLOW;
  if (::syscall(SYS_newfstatat, AT_FDCWD, path.c_str(), &status, flags) < 0) return std::nullopt;
  return status;
}

FileStatus status_unseen(const std::string& path) {
  const auto status = stat_unseen(path);
  return status ? status_in(*status) : FileStatus{errno};
}

std::int64_t time_of_day_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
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

Digest digest_of_beginning(const Descriptor& file, std::uint64_t size) {
  constexpr std::uint64_t kMostBytes = std::uint64_t{64} << 20;
  return digest_of(bytes_in(read_at(file, 0, std::min(size, kMostBytes))));
}

std::uint64_t number_of_path(const std::string& path) { return short_digest(path) >> 1; }

std::string from_start(const std::string& real_path) {
  const std::string start = std::filesystem::current_path() / "";
  return real_path.starts_with(start) ? real_path.substr(start.size()) : real_path;
}

std::uint64_t identity_of(const std::string& path, bool follows_links) {
  struct {
    unsigned size = MAX_HANDLE_SZ;
    int type = 0;
    std::array<char, MAX_HANDLE_SZ> bytes{};
  } handle;
  int mount = 0;
  if (::syscall(SYS_name_to_handle_at, AT_FDCWD, path.c_str(), &handle, &mount,
                follows_links ? AT_SYMLINK_FOLLOW : 0) == 0)
    return short_digest({handle.bytes.data(), handle.size}) | 1;
  struct statx status {};
  if (::syscall(SYS_statx, AT_FDCWD, path.c_str(), follows_links ? 0 : AT_SYMLINK_NOFOLLOW,
                STATX_INO | STATX_BTIME, &status) < 0)
    return 0;
  if ((status.stx_mask & STATX_BTIME) == 0) return 2 * (status.stx_ino + 1);
  const statx_timestamp birth = status.stx_btime;
  return short_digest(fmt::format("{} {} {}", status.stx_ino, birth.tv_sec, birth.tv_nsec)) | 1;
}

std::string path_of(const Descriptor& file) { return fmt::format("/proc/self/fd/{}", file.get()); }

std::string last_name_of(const Descriptor& file) {
  std::error_code none;
  return std::filesystem::read_symlink(path_of(file), none);
}

std::uint64_t links_of(const Descriptor& file) {
  const auto status = stat_unseen(path_of(file));
  return status ? status->st_nlink : 0;
}

bool can_lease(const Descriptor& file, int kind) {
  ::fcntl(file.get(), F_SETSIG, SIGURG);  // which is ignored, should somebody open it just now
  if (::fcntl(file.get(), F_SETLEASE, kind) < 0) return false;
  return ::fcntl(file.get(), F_SETLEASE, F_UNLCK), true;
}

// Linux grants a lease only to a file's sole user. File servers refuse one for other reasons too.
bool is_open_elsewhere(const Descriptor& file) {
  if (can_lease(file, F_WRLCK)) return false;
  struct statfs system {};
  return errno == EAGAIN && ::fstatfs(file.get(), &system) == 0 &&
         system.f_type != NFS_SUPER_MAGIC && system.f_type != CIFS_SUPER_MAGIC &&
         system.f_type != SMB2_SUPER_MAGIC;
}

Descriptor open_to_read(const std::string& path) {
  return Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
}

void tell_of_reading(const std::string& path) {
  input_socket::Path unused;
  input_socket::ask(input_socket::Act::kReadUndeclared, AT_FDCWD, path.c_str(), unused);
}

void tell_of_standard_input(std::uint64_t digest) {
  input_socket::Path unused;
  const input_socket::Part part{.digest = digest};
  input_socket::ask(input_socket::Act::kReadStandardInput, AT_FDCWD, ".", unused, {&part, 1});
}

bool are_results_collected() {
  const char* const collects = std::getenv(write_notice::kCollectsVariable);
  return collects != nullptr && *collects != '\0';
}

bool is_collected(const std::string& path) {
  const char* const folder = std::getenv(write_notice::kCollectsVariable);
  return folder != nullptr && *folder != '\0' && is_within(path, real_path(folder));
}

Descriptor open_to_write(const std::string& path) {
  Descriptor file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file && errno == EACCES) return open_despite_mode(path, O_WRONLY);
  return file;
}

Descriptor open_unseen(const std::string& path, int flags) {
  return Descriptor(static_cast<int>(::syscall(SYS_open, path.c_str(), flags | O_CLOEXEC, 0600)));
}

Descriptor open_despite_mode(const std::string& path, int flags) {
  Descriptor file = open_unseen(path, flags);
  // Another rank may be doing the same, and put the mode back too early.
  for (int tries = 0; !file && errno == EACCES && tries < 10; ++tries) {
    const mode_t mode = status_unseen(path).mode;
    const mode_t open = mode | S_IRUSR | S_IWUSR;
    const bool is_lifted = mode != open && ::syscall(SYS_chmod, path.c_str(), open) == 0;
    file = open_unseen(path, flags);
    if (is_lifted) ::syscall(SYS_chmod, (file ? path_of(file) : path).c_str(), mode);
  }
  return file;
}

long link_unseen(const std::string& path, const std::string& link) {
  return ::syscall(SYS_link, path.c_str(), link.c_str());
}

bool is_own_folder(const std::string& path) {
  const auto folder = stat_unseen(path, false);
  if (!folder || !S_ISDIR(folder->st_mode)) return false;
  if (folder->st_uid == ::geteuid()) return true;
  // A file server may know this user by another number.
  const std::string probe = fmt::format("{}/{:x}.probe", path, std::random_device()());
  const auto made = stat_unseen(path_of(open_unseen(probe, O_WRONLY | O_CREAT | O_EXCL)));
  if (made) ::syscall(SYS_unlink, probe.c_str());
  return made && made->st_uid == folder->st_uid;
}

void create_private_folder(const std::string& path) {
  if (::syscall(SYS_mkdir, path.c_str(), S_IRWXU) == 0) return sync_path(folder_of(path));
  const int error = errno;
  if (error != EEXIST || !is_own_folder(path))
    throw std::system_error(error, std::generic_category(), "cannot make the folder " + path);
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
