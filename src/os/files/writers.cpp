#include "os/files/writers.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cerrno>
#include <csignal>

#include "os/descriptor.hpp"

namespace polder {

// A lease is refused while there is a writer. Network file systems also refuse it otherwise.
std::optional<bool> ask_for_writer(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct statfs system {};
  if (::fstatfs(file.get(), &system) < 0 || system.f_type == NFS_SUPER_MAGIC ||
      system.f_type == CIFS_SUPER_MAGIC || system.f_type == SMB2_SUPER_MAGIC) {
    return std::nullopt;
  }
  ::fcntl(file.get(), F_SETSIG, SIGURG);  // which is ignored, should a writer come meanwhile
  if (::fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0) return false;
  return errno == EAGAIN ? std::optional(true) : std::nullopt;
}

}  // namespace polder
