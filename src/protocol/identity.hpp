// What tells jobs apart, and the runs of one job.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>

namespace polder {

// Random. A job keeps its id through every resume.
enum class JobId : std::uint64_t {};

// A run's id is its number and then so many bits of its link's digest. So a later run of a job has
// a higher id, and two resumes that did not know of each other never share one. Some saves have a
// bare number.
inline constexpr unsigned kRunDigestBits = 40;

inline std::uint64_t run_number(std::uint64_t run) {
  return run >> kRunDigestBits == 0 ? run : run >> kRunDigestBits;
}

inline std::uint64_t run_after(std::uint64_t run, std::uint64_t digest) {
  return (run_number(run) + 1) << kRunDigestBits | digest >> (64 - kRunDigestBits);
}

// For people, and for --resume-from.
inline std::string name_of_run(std::uint64_t run) {
  const std::uint64_t digest = run & ((std::uint64_t{1} << kRunDigestBits) - 1);
  return run == run_number(run) ? std::to_string(run)
                                : fmt::format("{}-{:010x}", run_number(run), digest);
}

}  // namespace polder
