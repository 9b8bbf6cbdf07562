// What the user has asked of this process by signal.
#pragma once

#include <atomic>
#include <csignal>
#include <cstdint>

namespace polder {

// Of one `polder stack`: its own number, and below that the rank. Zero for none.
enum class StackRequest : std::uint64_t {};
inline std::uint32_t rank_in(StackRequest request) { return static_cast<std::uint32_t>(request); }

struct Signals {
  std::atomic<bool> stop = false;       // SIGINT, or SIGUSR1, which is safe to repeat
  std::atomic<bool> terminate = false;  // SIGTERM
  std::atomic<bool> kill = false;       // a second SIGINT, or SIGUSR2
  std::atomic<bool> finish = false;     // finish_signal()
  std::atomic<StackRequest> stack{};    // the last

  bool ask_to_end() const { return stop || terminate; }
};

// Of `polder stop --finish`.
inline int finish_signal() { return SIGRTMIN + 1; }

bool ask_for_stack(pid_t process, StackRequest request);

// Also ignores SIGPIPE and SIGXFSZ, so that a write which cannot be made fails with an error.
void catch_signals();

const Signals& signals();

}  // namespace polder
