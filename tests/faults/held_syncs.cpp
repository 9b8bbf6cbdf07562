// Preloaded, this holds up the sync of each save file while the file HELD_SYNCS_WHILE exists. A
// relative name is looked for beside the save file. HELD_REMOVALS_WHILE does the same to its
// removal. HELD_SYNCS_OF names other files than saves, by a part of their path.
// With ON_NFS, each path that contains its value seems to be on a file server.
// The file SYNCS_NOTED_IN gets a line for each sync, with the size and the path.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

int sync_in_the_end(long call, int file) {
  std::error_code closed;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), closed);
  const char* marker = std::getenv("HELD_SYNCS_WHILE");
  const char* part = std::getenv("HELD_SYNCS_OF");
  const bool is_held =
      marker != nullptr && path.find(part != nullptr ? part : "/saves/job-") != std::string::npos;
  while (is_held &&
         ::access((std::filesystem::path(path).parent_path() / marker).c_str(), F_OK) == 0)
    ::usleep(10'000);
  if (const char* list = std::getenv("SYNCS_NOTED_IN")) {
    const std::string line =
        std::to_string(std::filesystem::file_size(path, closed)) + ' ' + path + '\n';
    const long out = ::syscall(SYS_openat, AT_FDCWD, list, O_WRONLY | O_CREAT | O_APPEND, 0600);
    ::syscall(SYS_write, out, line.data(), line.size());
    ::syscall(SYS_close, out);
  }
  return static_cast<int>(::syscall(call, file));
}

}  // namespace

// NOLINTBEGIN: glibc's names differ
extern "C" int fsync(int file) { return sync_in_the_end(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return sync_in_the_end(SYS_fdatasync, file); }
extern "C" int remove(const char* path) {
  const char* marker = std::getenv("HELD_REMOVALS_WHILE");
  const bool is_held =
      marker != nullptr && std::string(path).find("/saves/job-") != std::string::npos;
  while (is_held && ::access(marker, F_OK) == 0) ::usleep(10'000);
  return ::unlink(path) == 0 ? 0 : errno == EISDIR ? ::rmdir(path) : -1;
}
extern "C" int statfs(const char* path, struct statfs* system) noexcept {
  const int result = static_cast<int>(::syscall(SYS_statfs, path, system));
  const char* part = std::getenv("ON_NFS");
  if (result == 0 && part != nullptr && std::string(path).find(part) != std::string::npos)
    system->f_type = NFS_SUPER_MAGIC;
  return result;
}
// NOLINTEND
