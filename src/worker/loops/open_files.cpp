#include "worker/loops/open_files.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <stdio_ext.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <future>
#include <map>
#include <thread>

// glibc exports its list of streams, but has no header for it.
extern "C" {
void lock_streams() __asm__("_IO_list_lock");
void unlock_streams() __asm__("_IO_list_unlock");
std::FILE* first_stream() __asm__("_IO_iter_begin");
std::FILE* next_stream(std::FILE*) __asm__("_IO_iter_next");
}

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

constexpr int kNoUnit = -1;

// A stream may be in use for as long as the job runs.
constexpr std::chrono::seconds kLongestWaitForStream{1};

// `fflush(nullptr)` would wait for every stream, even for one that a thread is reading.
void flush_c_streams() {
  const auto deadline = std::chrono::steady_clock::now() + kLongestWaitForStream;
  for (;;) {
    bool is_output_left = false;
    lock_streams();
    for (std::FILE* stream = first_stream(); stream != nullptr; stream = next_stream(stream)) {
      if (::ftrylockfile(stream) == 0) {
        if (::__fpending(stream) > 0) std::fflush(stream);
        ::funlockfile(stream);
      } else if (::__fpending(stream) > 0) {
        is_output_left = true;
      }
    }
    unlock_streams();
    if (!is_output_left || std::chrono::steady_clock::now() > deadline) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// An inquiry waits for the unit's lock, which the caller holds if it runs in the list of a `write`.
// So another thread asks, and a unit that stays in use counts as none.
int idle_unit_of(int descriptor, void (*inquire)(Inquiry*)) {
  static auto& answers = *new std::map<int, std::future<int>>;  // a job may finish during exit
  std::future<int>& answer = answers[descriptor];
  if (answer.valid() && answer.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return kNoUnit;
  std::packaged_task<int()> ask([inquire, file = path_of(descriptor)] {
    int status = 0;
    int unit = kNoUnit;
    Inquiry inquiry{
        .status = &status, .number = &unit, .file = file.data(), .file_bytes = file.size()};
    inquire(&inquiry);
    return status == 0 ? unit : kNoUnit;
  });
  answer = ask.get_future();
  std::thread(std::move(ask)).detach();
  if (answer.wait_for(kLongestWaitForStream) != std::future_status::ready) return kNoUnit;
  return answer.get();
}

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
  flush_c_streams();
  const auto flush =
      reinterpret_cast<void (*)(const int*)>(::dlsym(RTLD_DEFAULT, "_gfortran_flush_i4"));
  const auto inquire = reinterpret_cast<void (*)(Inquiry*)>(
      ::dlvsym(RTLD_DEFAULT, "_gfortran_st_inquire", "GFORTRAN_8"));
  if (flush == nullptr || inquire == nullptr) return;
  // A flush of all units would leave out those of `newunit=`.
  for (const int descriptor : writable_descriptors()) {
    std::error_code ignored;
    if (!fs::is_regular_file(path_of(descriptor), ignored)) continue;
    if (const int unit = idle_unit_of(descriptor, inquire); unit != kNoUnit) flush(&unit);
  }
}

}  // namespace polder::worker
