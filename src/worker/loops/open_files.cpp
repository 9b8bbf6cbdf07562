#include "worker/loops/open_files.hpp"

#include <dlfcn.h>
#include <fcntl.h>

#include <array>
#include <cstdio>

namespace polder::worker {
namespace {

namespace fs = std::filesystem;

// What gfortran passes to its library for `inquire (file=..., number=..., iostat=...)`.
struct Inquiry {
  int flags = 1 << 5 | 1 << 9 | 1 << 14;
  int unit = 0;
  std::array<const void*, 4> source_and_message{};
  int* status = nullptr;
  std::array<int*, 2> exists_and_opened{};
  int* number = nullptr;
  std::array<int*, 4> unasked{};
  const char* file = nullptr;
  std::size_t file_bytes = 0;
  std::array<const void*, 96> rest{};
};

}  // namespace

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

void flush_streams() {
  std::fflush(nullptr);
  const auto flush =
      reinterpret_cast<void (*)(const int*)>(::dlsym(RTLD_DEFAULT, "_gfortran_flush_i4"));
  const auto inquire = reinterpret_cast<void (*)(Inquiry*)>(
      ::dlvsym(RTLD_DEFAULT, "_gfortran_st_inquire", "GFORTRAN_8"));
  if (flush == nullptr || inquire == nullptr) return;
  // A flush of all units would leave out those of `newunit=`.
  for (const int descriptor : writable_descriptors()) {
    const std::string file = path_of(descriptor);
    int status = 0;
    int unit = -1;
    Inquiry inquiry{
        .status = &status, .number = &unit, .file = file.data(), .file_bytes = file.size()};
    inquire(&inquiry);
    if (status == 0 && unit != -1) flush(&unit);
  }
}

}  // namespace polder::worker
