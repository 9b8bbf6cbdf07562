// How the `polder` command tells workers of a run's mode, through their environment.
#pragma once

#include <cstdlib>

namespace polder {

inline constexpr const char* kAcceptOldSaveVariable = "POLDER_ACCEPT_OLD_SAVE";
inline constexpr const char* kCheckVariable = "POLDER_CHECK";             // in all its runs
inline constexpr const char* kCheckReachVariable = "POLDER_CHECK_REACH";  // in its first

// A line that workers under `polder check` put into their own output. See
// worker/loops/output_marks.
inline constexpr const char* kOutputMark = "\x1e";

inline bool is_set(const char* variable) { return std::getenv(variable) != nullptr; }

}  // namespace polder
