// Preloaded, this makes a process's threads seem to take ten times as long on their cores, and a
// program whose work is to sleep take ten times as long indeed. If SLOW_CORES_WHILE names a file,
// they do so only while it exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <ctime>

namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

int slowness() {
  const char* marker = std::getenv("SLOW_CORES_WHILE");
  return marker == nullptr || ::access(marker, F_OK) == 0 ? 10 : 1;
}

std::int64_t nanoseconds_of(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) {  // NOLINT: glibc's names differ
  const auto result = static_cast<int>(::syscall(SYS_clock_gettime, clock, time));
  if (clock != CLOCK_THREAD_CPUTIME_ID) return result;
  thread_local std::int64_t before = 0;
  thread_local std::int64_t stretched = 0;
  const std::int64_t now = nanoseconds_of(*time);
  stretched += slowness() * (now - before);
  before = now;
  *time = {stretched / kSecond, stretched % kSecond};
  return result;
}

extern "C" int nanosleep(const timespec* time, timespec* /*left*/) {  // NOLINT: likewise
  const bool is_agent = std::strcmp(program_invocation_short_name, "polder") == 0;
  const std::int64_t length = nanoseconds_of(*time) * (is_agent ? 1 : slowness());
  timespec left{length / kSecond, length % kSecond};
  while (::syscall(SYS_nanosleep, &left, &left) != 0 && errno == EINTR) continue;
  return 0;
}
