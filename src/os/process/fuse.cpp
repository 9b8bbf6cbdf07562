#include "os/process/fuse.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ctime>

#include "os/process/spawn.hpp"

namespace polder {
namespace {

constexpr std::string_view kWhat = "cannot set a timer for the workers' lease";

short events_of(const Descriptor& pipe) {
  pollfd watched{pipe.get(), POLLIN};
  ::poll(&watched, 1, 0);
  return watched.revents;
}

}  // namespace

BootTime boot_time() {
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + BootTime(now.tv_nsec);
}

Fuse::Fuse(BootTime deadline) {
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), kWhat);
  deadlines_ = Descriptor(ends[0]);
  const Descriptor theirs(ends[1]);
  Pipe pipe = make_pipe();
  pipe_ = std::move(pipe.reading);
  postpone(deadline);
  pid_ =
      spawn({.arguments = {"/proc/self/exe", "fuse"},
             .descriptors = {{STDIN_FILENO, theirs.get()}, {STDOUT_FILENO, pipe.writing.get()}}});
}

Fuse::~Fuse() {
  ::kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

void Fuse::postpone(BootTime deadline) {
  ::send(deadlines_.get(), &deadline, sizeof deadline, MSG_DONTWAIT | MSG_NOSIGNAL);
}

bool Fuse::has_blown() const { return (events_of(pipe_) & POLLHUP) != 0; }

bool Fuse::wire(pid_t process) {
  // Reading the byte waits for the end of its write, which would fire a wire too.
  char lit = 0;
  is_lit_ = is_lit_ || (events_of(pipe_) == POLLIN && ::read(pipe_.get(), &lit, 1) == 1);
  if (!is_lit_) return false;
  Descriptor& wire = wires_[process];
  if (!wire && spare_wires_.empty()) {
    const std::string path = fmt::format("/proc/self/fd/{}", pipe_.get());
    wire = Descriptor(checked(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), kWhat));
    checked(::fcntl(wire.get(), F_SETSIG, SIGKILL), kWhat);
  } else if (!wire) {
    wire = std::move(spare_wires_.back());
    spare_wires_.pop_back();
  }
  if (::fcntl(wire.get(), F_SETOWN, process) == 0)  // or it has ended
    checked(::fcntl(wire.get(), F_SETFL, O_ASYNC), kWhat);
  return !has_blown();
}

void Fuse::unwire(pid_t process) {
  auto wire = wires_.extract(process);
  if (!wire) return;
  ::fcntl(wire.mapped().get(), F_SETFL, 0);
  spare_wires_.push_back(std::move(wire.mapped()));
}

void Fuse::kill(pid_t process) {
  if (wires_.contains(process) && ::fcntl(wires_.at(process).get(), F_GETOWN) == process)
    ::kill(process, SIGKILL);
}

int run_fuse() {
  sigset_t all;  // such as a drain's, to the machine's process group
  ::sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  ::prctl(PR_SET_NAME, "polder-fuse");
  set_time_slice(0, std::chrono::microseconds(100));
  sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  checked(::timer_create(CLOCK_BOOTTIME, &event, &timer), kWhat);
  bool is_lit = false;
  for (BootTime deadline; ::read(STDIN_FILENO, &deadline, sizeof deadline) == sizeof deadline;) {
    const auto whole = std::chrono::floor<std::chrono::seconds>(deadline);
    const itimerspec at{.it_value = {whole.count(), (deadline - whole).count()}};
    checked(::timer_settime(timer, TIMER_ABSTIME, &at, nullptr), kWhat);
    if (!std::exchange(is_lit, true)) checked(::write(STDOUT_FILENO, "", 1), kWhat);
  }
  return 0;
}

}  // namespace polder
