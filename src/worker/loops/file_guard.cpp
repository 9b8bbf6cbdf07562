#include "worker/loops/file_guard.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "model/errors.hpp"
#include "worker/loops/open_files.hpp"

namespace polder::worker {
namespace {

namespace fs = std::filesystem;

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

fs::path whole_path(int folder, const char* path) {
  return (folder == AT_FDCWD ? fs::current_path() : fs::read_symlink(path_of(folder))) / path;
}

void give(const fs::path& path, input_socket::Path& to) {
  to[path.native().copy(to.data(), to.size() - 1)] = '\0';
}

}  // namespace

FileGuard::FileGuard() {
  if (!guard_writes(nullptr)) return;
  for (const int descriptor : writable_descriptors()) {
    if (!is_file(descriptor) || has_begun(path_of(descriptor).c_str())) continue;
    Held held{Descriptor(checked(::memfd_create("stand-in", MFD_CLOEXEC), "memfd_create")),
              Descriptor(checked(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0), "dup"))};
    imitate(path_of(descriptor), held.stand_in, ::fcntl(descriptor, F_GETFL));
    replace(descriptor, open_like(descriptor, path_of(held.stand_in.get())));
    held_.emplace(id_of(descriptor), std::move(held));
  }
  detached_.emplace();
  guard_writes(this);
}

FileGuard::~FileGuard() {
  guard_writes(nullptr);
  const std::scoped_lock lock(mutex_);
  detached_.reset();
  give_back_mappings();
  for (const int descriptor : writable_descriptors()) {
    std::error_code closed;
    const auto name = overlay_.original_of(fs::read_symlink(path_of(descriptor), closed));
    if (const auto found = held_.find(id_of(descriptor)); found != held_.end()) {
      if (found->second.stand_in.get() != descriptor) replace(descriptor, found->second.file);
    } else if (name && is_file(descriptor)) {
      if (const Descriptor file = open_like(descriptor, *name, O_CREAT)) replace(descriptor, file);
    }
  }
}

// The program may exit before it calls Polder again, and the job's failure then quotes this.
void FileGuard::refuse_child() {
  if (has_refused_child_.exchange(true)) return;
  for (const std::string_view part : {kChildRefused, "\n"})
    std::ignore = ::write(STDERR_FILENO, part.data(), part.size());
}

void FileGuard::give_back_mappings() const {
  if (held_.empty() && overlay_.is_empty()) return;
  for (const Mapping& mapping : writable_mappings(MAP_SHARED)) {
    const auto is_its = [&](const auto& one) { return one.first.second == mapping.inode; };
    const auto held = std::ranges::find_if(held_, is_its);
    const std::optional<fs::path> name = held != held_.end() && mapping.path.starts_with("/memfd:")
                                             ? path_of(held->second.file.get())
                                             : overlay_.original_of(mapping.path);
    if (const Descriptor file(name ? ::open(name->c_str(), O_RDWR | O_CLOEXEC) : -1); file)
      map_anew(mapping, file, MAP_SHARED);
  }
}

// The overlay's own calls come here too, and go to the files as they are. An error must not reach
// the C library's caller as an exception, nor let a file be changed.
bool FileGuard::for_program(const std::function<bool()>& work) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_at_work_, true)) return false;
  bool is_diverted = true;
  try {
    is_diverted = work();
  } catch (const std::system_error& error) {
    std::fprintf(stderr, "polder: cannot keep a file as it is: %s\n", error.what());
  }
  is_at_work_ = false;
  return is_diverted;
}

bool FileGuard::divert(int folder, const char* path, int flags, input_socket::Path& other) {
  return for_program([&] {
    const std::optional<fs::path> stand_in = overlay_.divert(whole_path(folder, path), flags);
    if (stand_in) give(*stand_in, other);
    return stand_in.has_value();
  });
}

bool FileGuard::divert_rename(int from_folder, const char* from, int folder, const char* to,
                              std::array<input_socket::Path, 2>& others) {
  return for_program([&] {
    const auto both = overlay_.divert_rename(whole_path(from_folder, from), whole_path(folder, to));
    if (!both) return false;
    give(both->first, others[0]);
    give(both->second, others[1]);
    return true;
  });
}

}  // namespace polder::worker
