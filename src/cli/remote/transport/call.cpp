#include "cli/remote/transport/call.hpp"

#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "cli/launch/detach.hpp"
#include "os/process/process.hpp"
#include "os/process/spawn.hpp"

namespace polder::remote {

Call::Call(const std::vector<std::string>& command) {
  auto [their_input, output] = make_pipe();
  auto [input, their_output] = make_pipe();
  auto [errors, their_errors] = make_pipe();
  // In our group, it dies with us if the launcher has to kill that.
  pid_ = detach(command, {their_input.get(), their_output.get(), their_errors.get()}, ::getpgrp());
  wire.emplace(input.get(), output.get());
  complaints.emplace(errors.get(), -1);
  ends_ = {std::move(input), std::move(output), std::move(errors)};
}

Call::~Call() {
  ends_ = {};
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

void Call::spare_the_agent() const {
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

void Call::await_end(Duration patience) {
  for (const Time deadline = Time::clock::now() + patience;
       !wire->is_closed() && Time::clock::now() < deadline;)
    wire->receive(patience / 10);
}

}  // namespace polder::remote
