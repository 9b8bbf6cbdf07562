#include "cli/remote/transport/login.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "cli/launch/detach.hpp"
#include "os/process/spawn.hpp"

namespace polder::remote {

Ends ends_of(Descriptor socket) {
  Descriptor copy(checked(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), "cannot copy a socket"));
  return {.input = std::move(socket), .output = std::move(copy)};
}

Login::Login(const Words& command) {
  auto [their_input, output] = make_pipe();
  auto [input, their_output] = make_pipe();
  auto [errors, their_errors] = make_pipe();
  // In our group, it dies with us if the launcher has to kill that.
  pid_ = detach(command, {their_input.get(), their_output.get(), their_errors.get()}, ::getpgrp());
  ends_ = {std::move(input), std::move(output), std::move(errors)};
}

Login::~Login() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

void Login::spare_the_step() const {
  const auto runs_srun = [](pid_t pid) {
    std::error_code gone;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), gone).filename() ==
           "srun";
  };
  if (!runs_srun(pid_)) return;
  for (const pid_t child : children_of(pid_)) {
    if (runs_srun(child)) ::kill(child, SIGKILL);
  }
}

}  // namespace polder::remote
