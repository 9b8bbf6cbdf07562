// How a worker tells its agent where its threads are: one line on standard error for each call,
// innermost first. After the mark come the thread, the address within its file, and that file.
#pragma once

#include <csignal>
#include <cstdint>
#include <string_view>

namespace polder {

inline constexpr std::string_view kFrameMark = "polder-frame ";

// Asks a thread for those lines. A process that has no handler ignores it.
inline constexpr int kStackSignal = SIGURG;

// The signal's value, for a thread that waits in a system call. The handler goes back into that
// call if the thread is still at this place, or a sleep would end early.
inline constexpr std::uint64_t kSystemCalls = 1024;
inline std::uint64_t tag_of_call(std::uint64_t number, std::uint64_t stack, std::uint64_t code) {
  return (stack ^ code) * kSystemCalls + number;
}

}  // namespace polder
