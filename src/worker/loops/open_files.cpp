#include "worker/loops/open_files.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "os/ipc/input_socket.hpp"
#include "polder/binding.hpp"
#include "worker/loops/file_buffers.hpp"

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

// What gfortran passes to its library for `inquire (file=..., number=..., access=..., iostat=...)`.
struct Inquiry {
  int flags = 1 << 5 | 1 << 9 | 1 << 14 | 1 << 15;
  int unit = 0;
  std::array<const void*, 4> source_and_message{};
  int* status = nullptr;
  std::array<int*, 2> exists_and_opened{};
  int* number = nullptr;
  std::array<int*, 4> unasked{};
  const char* file = nullptr;
  std::size_t file_bytes = 0;
  std::size_t access_bytes = 0;
  char* access = nullptr;
  std::array<const void*, 96> rest{};
};

constexpr int kNoUnit = -1;

struct Unit {
  int number = kNoUnit;
  bool is_sequential = false;
};

std::set<int> (*flush_of_binding)(const std::set<int>&) = nullptr;

template <class... Arguments>
void call_gfortran(const char* name, Arguments... arguments) {
  reinterpret_cast<void (*)(Arguments...)>(::dlsym(RTLD_DEFAULT, name))(arguments...);
}

bool has_only_read(int descriptor) {
  static void* const ask = ::dlsym(RTLD_DEFAULT, "polder_has_only_read");
  return ask != nullptr && reinterpret_cast<bool (*)(int)>(ask)(descriptor);
}

// A stream may be in use for as long as the job runs.
constexpr std::chrono::seconds kLongestWaitForStream{1};

// `fflush(nullptr)` would wait for every stream, even for one that a thread is reading.
// Adds to `writers` those that write, which the preloaded library does not see.
std::set<int> flush_c_streams(const std::set<int>& files, std::set<int>& writers) {
  std::set<int> flushed;
  const auto deadline = std::chrono::steady_clock::now() + kLongestWaitForStream;
  for (;;) {
    bool is_output_left = false;
    lock_streams();
    for (std::FILE* stream = first_stream(); stream != nullptr; stream = next_stream(stream)) {
      if (::ftrylockfile(stream) == 0) {
        // A flush also makes the stream forget its place.
        const bool is_file = files.contains(::fileno(stream));
        if (is_file) flushed.insert(::fileno(stream));
        if (is_file && ::__fwriting(stream) != 0) writers.insert(::fileno(stream));
        if (is_file || ::__fpending(stream) > 0) std::fflush(stream);
        ::funlockfile(stream);
      } else if (::__fpending(stream) > 0) {
        is_output_left = true;
      }
    }
    unlock_streams();
    if (!is_output_left || std::chrono::steady_clock::now() > deadline) return flushed;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// An inquiry waits for the unit's lock, which the caller holds if it runs in the list of a `write`.
// So another thread asks, and a unit that stays in use counts as none.
Unit idle_unit_of(int descriptor, const std::string& file, void (*inquire)(Inquiry*)) {
  static auto& answers = *new std::map<int, std::future<Unit>>;  // a job may finish during exit
  std::future<Unit>& answer = answers[descriptor];
  if (answer.valid() && answer.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
    return {};
  std::packaged_task<Unit()> ask([inquire, file] {
    int status = 0;
    int unit = kNoUnit;
    std::string access(3, ' ');
    Inquiry inquiry{.status = &status,
                    .number = &unit,
                    .file = file.data(),
                    .file_bytes = file.size(),
                    .access_bytes = access.size(),
                    .access = access.data()};
    inquire(&inquiry);
    return status == 0 ? Unit{unit, access == "SEQ"} : Unit();
  });
  answer = ask.get_future();
  std::thread(std::move(ask)).detach();
  if (answer.wait_for(kLongestWaitForStream) != std::future_status::ready) return {};
  return answer.get();
}

}  // namespace

std::string path_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

std::optional<std::string> file_of_shadow(const std::string& path) {
  const std::size_t folder = path.find(input_socket::kShadowsFolder);
  if (folder == path.npos) return std::nullopt;
  return path.substr(path.find('/', path.find('/', folder) + 1));
}

std::string file_of(int descriptor) {
  std::error_code closed;
  return fs::read_symlink(path_of(descriptor), closed);
}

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

std::int64_t Stream::place() const {
  std::int64_t place = ::lseek(descriptor, 0, SEEK_CUR);
  if (unit) call_gfortran("_gfortran_ftell_i8_sub", &*unit, &place);
  return place;
}

void Stream::move_to(std::int64_t place) const {
  const int whence = SEEK_SET;
  int status = 0;
  if (unit) return call_gfortran("_gfortran_fseek_sub", &*unit, &place, &whence, &status);
  checked(::lseek(descriptor, place, whence), "cannot return to a file's saved place");
}

std::vector<Stream> flush_streams() {
  std::set<int> files;
  for (const int descriptor : writable_descriptors()) {
    struct stat status {};
    if (::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 0)
      files.insert(descriptor);
  }
  if (!files.empty()) flush_file_buffers();  // each of which has a stream of C
  std::set<int> writers;
  std::set<int> flushed = flush_c_streams(files, writers);
  if (!files.empty() && flush_of_binding != nullptr) flushed.merge(flush_of_binding(files));
  const auto inquire = reinterpret_cast<void (*)(Inquiry*)>(
      ::dlvsym(RTLD_DEFAULT, "_gfortran_st_inquire", "GFORTRAN_8"));
  std::vector<Stream> streams;
  for (const int descriptor : files) {
    if (flushed.contains(descriptor)) {
      streams.push_back({descriptor});
    } else if (inquire != nullptr) {
      // A flush of all units would leave out those of `newunit=`.
      Unit unit = idle_unit_of(descriptor, path_of(descriptor), inquire);
      // A shadow has taken on its file's identity.
      if (const auto name = file_of_shadow(file_of(descriptor)); name && unit.number == kNoUnit)
        unit = idle_unit_of(descriptor, *name, inquire);
      if (unit.number != kNoUnit) call_gfortran("_gfortran_flush_i4", &unit.number);
      if (unit.is_sequential) streams.push_back({descriptor, unit.number});
    }
  }
  for (Stream& stream : streams)
    stream.has_written = writers.contains(stream.descriptor) || !has_only_read(stream.descriptor);
  return streams;
}

}  // namespace polder::worker

void polder::core::flush_before_saves(std::set<int> (*flush)(const std::set<int>&)) {
  worker::flush_of_binding = flush;
}
