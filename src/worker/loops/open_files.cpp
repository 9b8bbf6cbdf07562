#include "worker/loops/open_files.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "os/ipc/input_socket.hpp"
#include "polder/binding.hpp"
#include "worker/loops/file_buffers.hpp"
#include "worker/loops/library_files.hpp"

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

core::FlushFiles flush_of_binding = nullptr;

template <class Answer = bool>
Answer ask_preloaded(const char* question, int descriptor) {
  void* const ask = ::dlsym(RTLD_DEFAULT, question);
  return ask != nullptr ? reinterpret_cast<Answer (*)(int)>(ask)(descriptor) : Answer();
}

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

// A unit is found by the file that it was opened on.
std::map<int, Descriptor>& first_shadows() {
  static auto& shadows = *new std::map<int, Descriptor>;  // a job may finish during exit
  return shadows;
}

std::optional<Unit> unit_of(int descriptor) {
  std::optional<Unit> unit = idle_unit_of(descriptor, path_of(descriptor));
  // A shadow has taken on its file's identity.
  const std::optional<std::string> name = file_of_shadow(file_of(descriptor));
  if (!unit && name) unit = idle_unit_of(descriptor, *name);
  const auto first = first_shadows().find(descriptor);
  return !unit && first != first_shadows().end()
             ? idle_unit_of(descriptor, path_of(first->second.get()))
             : unit;
}

}  // namespace

std::string path_of(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

std::optional<std::string> file_of_shadow(const std::string& path) {
  const std::string name(input_socket::without_shadows_folder(path));
  return name != path ? std::optional(name) : std::nullopt;
}

std::string file_of(int descriptor) {
  std::error_code closed;
  return fs::read_symlink(path_of(descriptor), closed);
}

std::string name_of(int descriptor) {
  const std::string file = file_of(descriptor);
  return file_of_shadow(file).value_or(file);
}

bool is_redirected(int standard_stream) {
  return ask_preloaded("polder_has_opened", standard_stream);
}

std::vector<int> writable_descriptors() {
  std::vector<int> found;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    const bool writes = (::fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
    if (writes && (descriptor > STDERR_FILENO || is_redirected(descriptor)))
      found.push_back(descriptor);
  }
  return found;
}

std::set<int> descriptors_of_results() {
  std::set<int> files;
  for (const int descriptor : writable_descriptors()) {
    struct stat status {};
    if (::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 0 &&
        !is_unprotected(name_of(descriptor)))
      files.insert(descriptor);
  }
  return files;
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

void leave_shadow(int descriptor, const Descriptor& file) {
  if (idle_unit_of(descriptor, path_of(descriptor)))
    first_shadows()[descriptor] =
        Descriptor(::open(path_of(descriptor).c_str(), O_PATH | O_CLOEXEC));
  replace(descriptor, file);
}

bool Stream::writes_in_sequence() const {
  return ask_preloaded("polder_writes_in_sequence", descriptor);
}

int Stream::opening() const {
  return ask_preloaded<int>("polder_moves_before_opening", descriptor);
}

std::int64_t Stream::place() const {
  return unit ? unit->place() : ::lseek(descriptor, 0, SEEK_CUR);
}

// By a distance, which does not count as a seek of the program's.
void Stream::move_to(std::int64_t place) const {
  if (unit) return unit->move_to(place, path_of(descriptor));
  checked(::lseek(descriptor, place - this->place(), SEEK_CUR),
          "cannot return to a file's saved place");
}

OpenFiles flush_streams() {
  OpenFiles open{descriptors_of_results()};
  const std::set<int>& files = open.descriptors;
  if (!files.empty()) flush_file_buffers();  // each of which has a stream of C
  std::set<int> writers;
  std::set<int> flushed = flush_c_streams(files, writers);
  if (!files.empty() && flush_of_binding != nullptr) flushed.merge(flush_of_binding(files));
  for (const int descriptor : files) {
    // A flush of all units would leave out those of `newunit=`.
    const std::optional<Unit> unit =
        flushed.contains(descriptor) ? std::nullopt : unit_of(descriptor);
    if (unit) unit->flush();
    const bool is_bare = !unit && !flushed.contains(descriptor);
    if (is_bare ? !Stream{descriptor}.writes_in_sequence()
                : unit && unit->access == Unit::Access::kDirect)
      continue;
    const bool has_written =
        writers.contains(descriptor) || !ask_preloaded("polder_has_only_read", descriptor);
    open.streams.push_back({descriptor, unit, has_written});
  }
  return open;
}

}  // namespace polder::worker

void polder::core::flush_before_saves(FlushFiles flush) { worker::flush_of_binding = flush; }
