// What tells jobs apart, and the runs of one job.
#pragma once

#include <cstdint>

namespace polder {

// Random. A job keeps its id through every resume.
enum class JobId : std::uint64_t {};

// A run's id is its number and then so many random bits. So a later run of a job has a higher id,
// and two resumes that did not know of each other never share one. Some saves have a bare number.
inline constexpr unsigned kRandomRunBits = 40;

inline std::uint64_t run_number(std::uint64_t run) {
  return run >> kRandomRunBits == 0 ? run : run >> kRandomRunBits;
}

inline std::uint64_t run_after(std::uint64_t run, std::uint64_t random) {
  return (run_number(run) + 1) << kRandomRunBits | random >> (64 - kRandomRunBits);
}

}  // namespace polder
