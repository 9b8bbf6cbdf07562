#include "os/process/spawn.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <sstream>

#include "model/errors.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// All that the child needs. It borrows our memory until exec, so it may not allocate.
struct Launch {
  const char* program = nullptr;
  std::vector<char*> arguments;
  std::vector<char*> environment;
  std::vector<std::pair<int, Descriptor>> descriptors;
  const char* directory = nullptr;
  bool own_group = false;
  pid_t parent = ::getpid();
  volatile int error = 0;  // written by the child
};

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_with(const std::map<std::string, std::string>& changes) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    if (!changes.contains(name)) entries.emplace_back(*entry);
  }
  for (const auto& [name, value] : changes) entries.push_back(fmt::format("{}={}", name, value));
  return entries;
}

// Copies above every target, so that putting one in place cannot overwrite another.
std::vector<std::pair<int, Descriptor>> copies_of(const std::map<int, int>& descriptors) {
  std::vector<std::pair<int, Descriptor>> copies;
  for (const auto& [target, source] : descriptors) {
    const int copy = ::fcntl(source, F_DUPFD_CLOEXEC, descriptors.rbegin()->first + 1);
    copies.emplace_back(target, checked(copy, "cannot pass on a file descriptor"));
  }
  return copies;
}

// Our handlers must not run in the child. What nohup has set to be ignored stays ignored.
void reset_signals() {
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    const bool stays = action.sa_handler == SIG_IGN && number == SIGHUP;
    if (action.sa_handler != SIG_DFL && !stays) ::signal(number, SIG_DFL);
  }
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);
}

bool prepare_child(const Launch& launch) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) < 0 || ::getppid() != launch.parent) return false;
  if (launch.own_group && ::setpgid(0, 0) < 0) return false;
  if (launch.directory != nullptr && ::chdir(launch.directory) < 0) return false;
  int unchecked = STDERR_FILENO + 1;
  for (const auto& [target, source] : launch.descriptors) {
    for (; unchecked < target; ++unchecked) ::close(unchecked);
    if (::dup2(source.get(), target) < 0) return false;
    unchecked = std::max(unchecked, target + 1);
  }
  ::closefrom(unchecked);  // unlike close_range, this works before Linux 5.11
  reset_signals();
  return true;
}

// fork would copy page tables that grow with the job, and posix_spawn has no parent-death signal.
[[gnu::noinline]] pid_t vfork_and_exec(Launch& launch) {
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
  const pid_t pid = ::vfork();
  if (pid != 0) return pid;
  if (prepare_child(launch)) {
    ::execve(launch.program, launch.arguments.data(), launch.environment.data());
  }
  launch.error = errno;
  ::_exit(127);
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
}

pid_t start(Launch& launch) {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t pid = vfork_and_exec(launch);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return checked(pid, "cannot start a process");
}

std::string explain_exec_error(int error) {
  // The program itself was there a moment ago.
  if (error == ENOENT) return "its interpreter or its working directory is missing";
  if (error == ENOEXEC)
    return "it is neither a program for this machine nor a script with a #! line";
  return std::strerror(error);
}

bool is_executable(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored) && ::access(path.c_str(), X_OK) == 0;
}

}  // namespace

Pipe make_pipe() {
  std::array<int, 2> fds{};
  checked(::pipe2(fds.data(), O_CLOEXEC), "cannot make a pipe");
  return {Descriptor(fds[0]), Descriptor(fds[1])};
}

fs::path find_program(const std::string& name) {
  const std::string as_script = name.ends_with(".py") && ::access(name.c_str(), F_OK) == 0
                                    ? fmt::format("; write /usr/bin/python3 {}", name)
                                    : "";
  if (name.find('/') != std::string::npos) {
    if (is_executable(name)) return fs::absolute(name);
    const bool exists = ::access(name.c_str(), F_OK) == 0;
    throw UsageError(
        fmt::format("cannot run {}: {}", name,
                    exists ? "it is not an executable file" + as_script : std::strerror(errno)));
  }
  const char* path = std::getenv("PATH");
  std::istringstream directories(path != nullptr ? path : "/usr/bin:/bin");
  for (std::string directory; std::getline(directories, directory, ':');) {
    const fs::path candidate = fs::path(directory) / name;
    if (is_executable(candidate)) return fs::absolute(candidate);
  }
  throw UsageError(
      fmt::format("cannot run {}: it is not on PATH{}", name,
                  is_executable(name) ? fmt::format("; write ./{}", name) : as_script));
}

pid_t spawn(const Command& command) {
  POLDER_ASSERT(!command.arguments.empty());
  const fs::path program = find_program(command.arguments.front());
  const std::vector<std::string> environment = environment_with(command.environment);
  Launch launch{.program = program.c_str(),
                .arguments = pointers_to(command.arguments),
                .environment = pointers_to(environment),
                .descriptors = copies_of(command.descriptors),
                .directory = command.directory.empty() ? nullptr : command.directory.c_str(),
                .own_group = command.own_group};
  const pid_t pid = start(launch);
  if (launch.error != 0) {
    ::waitpid(pid, nullptr, 0);
    throw UsageError(fmt::format("cannot run {}: {}", command.arguments.front(),
                                 explain_exec_error(launch.error)));
  }
  // Only now: we wait for the child until exec, and on a busy host a nice child would be slow.
  if (command.niceness != 0) {
    ::setpriority(PRIO_PROCESS, static_cast<id_t>(pid),
                  ::getpriority(PRIO_PROCESS, 0) + command.niceness);
  }
  set_time_slice(pid, {});
  return pid;
}

void set_time_slice(pid_t thread, std::chrono::nanoseconds slice) {
  struct {  // as in sched_setattr(2), which glibc 2.36 does not declare
    std::uint32_t size;
    std::uint32_t policy;
    std::uint64_t flags;
    std::int32_t niceness;
    std::uint32_t priority;
    std::int64_t slice_ns;
    std::array<std::uint64_t, 2> for_deadlines;
  } attributes{};
  if (::syscall(SYS_sched_getattr, thread, &attributes, sizeof attributes, 0) < 0) return;
  attributes.slice_ns = slice.count();
  ::syscall(SYS_sched_setattr, thread, &attributes, 0);
}

}  // namespace polder
