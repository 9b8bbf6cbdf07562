// Plain system calls, or the preloaded library would take these for the program's own files.
#include "model/timeline.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <ctime>

namespace polder::timeline {
namespace {

long file = -1;
long cores = -1;

long open_file(const std::string& path, int flags) {
  return ::syscall(SYS_openat, AT_FDCWD, path.c_str(), flags | O_CLOEXEC, 0644);
}

long microseconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

}  // namespace

void open(std::string_view role) {
  const char* const folder = std::getenv("POLDER_TIMELINE");
  if (folder == nullptr || is_open()) return;
  file = open_file(fmt::format("{}/{}-{}.timeline", folder, role, ::getpid()),
                   O_WRONLY | O_CREAT | O_APPEND);
  cores = open_file("/proc/stat", O_RDONLY);
}

bool is_open() { return file >= 0; }

void write(std::string_view event) {
  const std::string line = fmt::format("{} {} {} {}\n", microseconds(CLOCK_REALTIME),
                                       microseconds(CLOCK_THREAD_CPUTIME_ID),
                                       microseconds(CLOCK_PROCESS_CPUTIME_ID), event);
  ::syscall(SYS_write, file, line.data(), line.size());
}

void note_cores() {
  std::array<char, 256> start{};
  if (!is_open() || ::syscall(SYS_pread64, cores, start.data(), start.size() - 1, 0) < 0) return;
  const std::string_view text = start.data();
  write(text.substr(0, text.find('\n')));
}

}  // namespace polder::timeline
