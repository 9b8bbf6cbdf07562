// Has the kernel kill processes at a deadline that keeps moving, even while all of them stand
// still.
//
// A timer can only signal its own process. So a tiny one holds the timer and the writing end of a
// pipe. As it dies, the kernel sends SIGKILL to the owner of each opening of the other end.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <vector>

#include "os/descriptor.hpp"

namespace polder {

// By CLOCK_BOOTTIME, which also runs while the host is suspended.
using BootTime = std::chrono::nanoseconds;
BootTime boot_time();

// The name of the process that minds a command of an MPI program, and is the ancestor of all that
// this starts. None of them may be wired: a command runs once and to its end, and a replay waits
// for it.
inline constexpr const char* kMinderName = "polder-minder";

// It also blows when the thread that made it ends. Failures throw std::runtime_error.
class Fuse {
 public:
  explicit Fuse(BootTime deadline);
  Fuse(const Fuse&) = delete;
  Fuse& operator=(const Fuse&) = delete;
  ~Fuse();  // blows it

  void postpone(BootTime deadline);  // never blocks
  bool has_blown() const;

  // False while its timer does not run yet, or no longer.
  bool wire(pid_t process);
  void unwire(pid_t process);
  void kill(pid_t process);  // unless that has ended, and its number is another's

 private:
  Descriptor deadlines_;
  Descriptor pipe_;
  pid_t pid_ = 0;
  bool is_lit_ = false;
  std::map<pid_t, Descriptor> wires_;
  std::vector<Descriptor> spare_wires_;  // before Linux 5.6, closing one would fire the others
};

// The `main` of that process, which is this program with the one argument `fuse`.
int run_fuse();

}  // namespace polder
