#include "worker/loops/file_guard.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <filesystem>
#include <vector>

namespace polder::worker {
namespace {

// Of a file that is read too. All ranks may share one that no machine's memory would hold.
constexpr std::size_t kMostCopiedBytes = std::size_t{64} << 20;

std::string path_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

struct stat status_of(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return status;
}

std::pair<dev_t, ino_t> id_of(int descriptor) {
  const struct stat status = status_of(descriptor);
  return {status.st_dev, status.st_ino};
}

// Shared memory has no links.
bool is_file(int descriptor) {
  const struct stat status = status_of(descriptor);
  return S_ISREG(status.st_mode) && status.st_nlink > 0;
}

std::vector<int> writable_descriptors() {
  std::vector<int> found;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const bool writes = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
    if (descriptor > STDERR_FILENO && writes) found.push_back(descriptor);
  }
  return found;
}

Descriptor locate(int folder, const char* path) {
  return Descriptor(::openat(folder, path, O_PATH | O_CLOEXEC));
}

Descriptor reopen(const Descriptor& file, int flags) {
  const int kept = flags & (O_ACCMODE | O_APPEND);
  return Descriptor(
      checked(::open(path_of(file.get()).c_str(), kept | O_CLOEXEC), "reopen a program's file"));
}

// At the same place in the file.
void replace(int descriptor, const Descriptor& other) {
  ::lseek(other.get(), ::lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
  const int flags = (::fcntl(descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
  checked(::dup3(other.get(), descriptor, flags), "dup3");
}

}  // namespace

FileGuard::FileGuard() {
  if (!guard_writes(this)) return;
  for (const int descriptor : writable_descriptors()) {
    if (!is_file(descriptor)) continue;
    const int flags = ::fcntl(descriptor, F_GETFL);
    Descriptor file(checked(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "dup"));
    const std::scoped_lock lock(mutex_);
    replace(descriptor, reopen(add_shadow(std::move(file), flags), flags));
  }
}

FileGuard::~FileGuard() {
  guard_writes(nullptr);
  const std::scoped_lock lock(mutex_);
  if (shadows_.empty()) return;
  for (const int descriptor : writable_descriptors()) {
    const auto found = shadows_.find(id_of(descriptor));
    if (found == shadows_.end() || found->second.memory.get() == descriptor) continue;
    const Descriptor& file = found->second.file;
    if ((::fcntl(file.get(), F_GETFL) & O_PATH) == 0) {
      replace(descriptor, file);
    } else {
      replace(descriptor, reopen(file, ::fcntl(descriptor, F_GETFL)));
    }
  }
}

const Descriptor& FileGuard::add_shadow(Descriptor file, int flags) {
  Descriptor memory(checked(::memfd_create("shadow", MFD_CLOEXEC), "memfd_create"));
  if ((flags & (O_ACCMODE | O_TRUNC)) == O_RDWR) {
    checked(::sendfile(memory.get(), reopen(file, O_RDONLY).get(), nullptr, kMostCopiedBytes),
            "copy a program's file");
  }
  checked(::ftruncate(memory.get(), status_of(file.get()).st_size), "ftruncate");
  const FileId id = id_of(memory.get());
  return shadows_.try_emplace(id, std::move(memory), std::move(file)).first->second.memory;
}

int FileGuard::shadow_of(int folder, const char* path, int flags) {
  if (std::string_view(path).starts_with("/proc/")) return -1;  // as this class opens them
  const std::scoped_lock lock(mutex_);
  Descriptor file = locate(folder, path);
  if (!file && (flags & O_CREAT) != 0) new_files_.insert(name_of(folder, path));
  if (!file || !is_file(file.get()) || (flags & O_EXCL) != 0) return -1;
  if (new_files_.contains(name_of(folder, path))) return -1;
  return add_shadow(std::move(file), flags).get();
}

bool FileGuard::stops_rename(int from_folder, const char* from, int folder, const char* to) {
  const std::scoped_lock lock(mutex_);
  if (!is_file(locate(folder, to).get()) || new_files_.contains(name_of(folder, to))) return false;
  if (new_files_.contains(name_of(from_folder, from))) ::unlinkat(from_folder, from, 0);
  return true;
}

FileGuard::Name FileGuard::name_of(int folder, const char* path) {
  const std::filesystem::path whole(path);
  return {id_of(locate(folder, (whole.parent_path() / ".").c_str()).get()), whole.filename()};
}

}  // namespace polder::worker
