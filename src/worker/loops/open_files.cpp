#include "worker/loops/open_files.hpp"

#include <fcntl.h>

namespace polder::worker {

namespace fs = std::filesystem;

std::string path_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

std::vector<int> writable_descriptors() {
  std::vector<int> found;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const bool writes = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
    if (descriptor > STDERR_FILENO && writes) found.push_back(descriptor);
  }
  return found;
}

Descriptor open_like(int descriptor, const fs::path& path, int more_flags) {
  const int kept = ::fcntl(descriptor, F_GETFL) & (O_ACCMODE | O_APPEND);
  return Descriptor(::open(path.c_str(), kept | more_flags | O_CLOEXEC, 0666));
}

// At the same place in the file.
void replace(int descriptor, const Descriptor& other) {
  ::lseek(other.get(), ::lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
  const int flags = (::fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
  checked(::dup3(other.get(), descriptor, flags), "dup3");
}

}  // namespace polder::worker
