#include "worker/loops/held_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "os/ipc/input_socket.hpp"

namespace polder::worker {

// Shared memory has no links.
bool holds_file_to_write() {
  if (input_socket::files_opened_to_write() == 0) return false;
  return std::ranges::any_of(
      std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
        const int descriptor = std::stoi(entry.path().filename());
        const int flags = ::fcntl(descriptor, F_GETFL);
        struct stat status {};
        return descriptor > STDERR_FILENO && ::fstat(descriptor, &status) == 0 &&
               S_ISREG(status.st_mode) && status.st_nlink > 0 && (flags & O_ACCMODE) != O_RDONLY &&
               (flags & O_APPEND) == 0;
      });
}

}  // namespace polder::worker
