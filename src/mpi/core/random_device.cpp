// Stands in for std::random_device, which asks the processor. The host observes a system call.
#include <sys/random.h>

#include <cstdlib>

extern "C" [[gnu::visibility("default")]] unsigned next_of_random_device(void* /*device*/) {
  unsigned value = 0;
  if (::getrandom(&value, sizeof value, 0) != sizeof value) std::abort();
  return value;
}
