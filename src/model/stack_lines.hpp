// How a worker tells its agent where its threads are: one line on standard error for each call,
// innermost first. After the mark come the thread, the address within its file, and that file.
#pragma once

#include <csignal>
#include <string_view>

namespace polder {

inline constexpr std::string_view kFrameMark = "polder-frame ";

// Asks a thread for those lines. A process that has no handler ignores it.
inline constexpr int kStackSignal = SIGURG;

}  // namespace polder
