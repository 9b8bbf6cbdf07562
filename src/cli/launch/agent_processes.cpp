#include "cli/launch/agent_processes.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "cli/launch/detach.hpp"
#include "cli/terminal.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReapGap = 10ms;
constexpr Duration kDyingTime = 5s;
constexpr std::size_t kMessagesAtOnce = 64;
constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 10;

bool has_children() {
  siginfo_t ignored;
  return ::waitid(P_ALL, 0, &ignored, WEXITED | WNOHANG | WNOWAIT) == 0;
}

}  // namespace

AgentProcesses::AgentProcesses(bool one_group) : one_group_(one_group), buffer_(kMaxMessageBytes) {
  // A dead agent's workers become our children, so that we can tell when they are gone.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  // A pipe would mix the long lines of several agents. Here each write arrives whole.
  std::array<int, 2> ends{};
  checked(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()),
          "cannot make a socket for messages");
  messages_in_ = Descriptor(ends[0]);
  messages_out_ = Descriptor(ends[1]);
  ::fcntl(messages_in_.get(), F_SETFL, O_NONBLOCK);
}

AgentProcesses::~AgentProcesses() {
  if (has_let_go_) return;
  for (const auto& [agent, group] : groups_) ::killpg(group, SIGKILL);
  const auto deadline = Time::clock::now() + kDyingTime;
  while (has_children() && Time::clock::now() < deadline) wait(kReapGap);
  while (relay_messages()) continue;
}

pid_t AgentProcesses::start(const std::vector<std::string>& command, std::optional<int> input) {
  std::optional<pid_t> group;
  if (one_group_) group = groups_.empty() ? 0 : groups_.begin()->second;
  const pid_t pid = detach(command, {.input = input, .error = messages_out_.get()}, group);
  groups_[pid] = group.value_or(0) == 0 ? pid : *group;
  return pid;
}

void AgentProcesses::let_go() { has_let_go_ = true; }

void AgentProcesses::kill_group_of(pid_t agent) { ::killpg(groups_.at(agent), SIGKILL); }

std::map<pid_t, ProcessEnd> AgentProcesses::wait(Duration patience) {
  const auto deadline = Time::clock::now() + patience;
  std::map<pid_t, ProcessEnd> ended;
  while (ended.empty() && Time::clock::now() < deadline) {
    pollfd readable{.fd = messages_in_.get(), .events = POLLIN};
    ::poll(&readable, 1, kReapGap / 1ms);
    ended = reap();
    relay_waiting_messages();
  }
  return ended;
}

void AgentProcesses::relay_waiting_messages() {
  for (std::size_t count = 0; count < kMessagesAtOnce && relay_messages();) ++count;
}

// False if there were none.
bool AgentProcesses::relay_messages() {
  const ssize_t size = ::read(messages_in_.get(), buffer_.data(), buffer_.size());
  for (const char letter : std::string_view(buffer_.data(), std::max<ssize_t>(size, 0))) {
    if (letter != '\n') {
      partial_line_ += letter;
      continue;
    }
    const std::string line = std::exchange(partial_line_, "");
    if (echoes_.admits(line, Time::clock::now())) terminal().show(line);
  }
  return size > 0;
}

std::map<pid_t, ProcessEnd> AgentProcesses::reap() {
  std::map<pid_t, ProcessEnd> ended;
  int status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
    const auto agent = groups_.extract(pid);
    if (!agent) continue;
    if (!one_group_ || groups_.empty())
      ::killpg(agent.mapped(), SIGKILL);  // its program's children
    ended[pid] = WIFEXITED(status) ? ProcessEnd{.status = WEXITSTATUS(status)}
                                   : ProcessEnd{.signal = WTERMSIG(status)};
  }
  return ended;
}

}  // namespace polder
