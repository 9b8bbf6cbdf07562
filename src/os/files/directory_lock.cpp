#include "os/files/directory_lock.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "model/errors.hpp"
#include "model/ids.hpp"
#include "os/files/files.hpp"
#include "os/files/reserved_names.hpp"

namespace polder {
namespace {

// Whoever may read a file can hold a lock on it.
constexpr mode_t kMode = 0600;

constexpr std::chrono::seconds kExitTime{2};
constexpr std::chrono::milliseconds kLookGap{20};

// These locks belong to the open file. So they can be tested without being taken, also from the
// process that holds them. But the kernel names no holder, so the length of the range does.
struct flock own_range() {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_len = ::getpid()};
}

Descriptor open_lock_file(const std::filesystem::path& directory) {
  try {
    create_directories_durably(directory);
    const int fd = ::open((directory / kLockFile).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kMode);
    Descriptor file(checked(fd, kLockFile));
    ::fchmod(file.get(), kMode);  // an earlier release may have made it
    return file;
  } catch (const std::system_error& error) {
    throw UsageError(
        fmt::format("cannot use {} as --dir: {}", directory.string(), error.code().message()));
  }
}

bool take(const Descriptor& file) {
  auto lock = own_range();
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return true;
  if (errno == EAGAIN || errno == EACCES) return false;
  throw UsageError("the file system of --dir does not support locks. Choose a local disk");
}

// For another user, who may not open the file. A lock's line ends in "DEVICE:INODE FIRST LAST".
std::optional<pid_t> listed_holder(const std::filesystem::path& path) {
  struct stat file {};
  if (::stat(path.c_str(), &file) != 0) return std::nullopt;
  const std::string name =
      fmt::format(" {:02x}:{:02x}:{} 0 ", major(file.st_dev), minor(file.st_dev), file.st_ino);
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    const std::size_t at = line.find(name);
    if (at != std::string::npos)
      return static_cast<pid_t>(std::strtol(&line[at + name.size()], nullptr, 10) + 1);
  }
  return std::nullopt;
}

}  // namespace

DirectoryLock::DirectoryLock(const std::filesystem::path& directory)
    : file_(open_lock_file(directory)) {
  if (await_exit([this] { return take(file_); })) return;
  throw UsageError(fmt::format(
      "{0} is in use by another `polder run`. Give each its own --dir, or end that one with "
      "`polder stop --dir {0}`",
      directory.string()));
}

std::optional<DirectoryLock> DirectoryLock::try_take(const std::filesystem::path& directory) {
  Descriptor file = open_lock_file(directory);
  if (!take(file)) return std::nullopt;
  return DirectoryLock(std::move(file));
}

std::optional<pid_t> DirectoryLock::holder(const std::filesystem::path& directory) {
  const Descriptor file(::open((directory / kLockFile).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == EACCES) return listed_holder(directory / kLockFile);
  auto lock = own_range();
  if (!file || ::fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return static_cast<pid_t>(lock.l_len);
}

bool DirectoryLock::is_held(const std::filesystem::path& directory) {
  return holder(directory).has_value();
}

bool DirectoryLock::is_open_in(pid_t process, const std::filesystem::path& directory) {
  struct stat lock {};
  if (::lstat((directory / kLockFile).c_str(), &lock) != 0) return false;
  std::error_code unseen;
  std::filesystem::directory_iterator open(fmt::format("/proc/{}/fd", process), unseen);
  // A user cannot look into a process of theirs that has another primary group. Nobody else can
  // have forged that user's own lock.
  const auto is_hidden = [&] {
    return unseen == std::errc::permission_denied && ::geteuid() != 0 && lock.st_uid == ::geteuid();
  };
  if (is_hidden()) return true;
  for (; open != std::filesystem::directory_iterator(); open.increment(unseen)) {
    // Its other files may lie on a disk that hangs, so only those of that name are looked at.
    const std::filesystem::path name = std::filesystem::read_symlink(*open, unseen).filename();
    if (is_hidden()) return true;
    if (name != kLockFile) continue;
    struct stat file {};
    if (::stat(open->path().c_str(), &file) != 0) continue;
    if (file.st_dev == lock.st_dev && file.st_ino == lock.st_ino) return true;
  }
  return false;
}

bool DirectoryLock::signal(pid_t process, const std::filesystem::path& directory, int number) {
  return is_open_in(process, directory) && ::kill(process, number) == 0;
}

bool await_exit(const std::function<bool()>& has_exited) {
  const auto deadline = Time::clock::now() + kExitTime;
  while (!has_exited()) {
    if (Time::clock::now() > deadline) return false;
    std::this_thread::sleep_for(kLookGap);
  }
  return true;
}

}  // namespace polder
