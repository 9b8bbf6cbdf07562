#pragma once

#include <ctime>

#include "model/ids.hpp"

namespace polder {

inline Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// How long the calling thread has been on a processor, and all threads of its process together.
inline Duration thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }
inline Duration process_cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }

}  // namespace polder
