// The agents that a launcher starts. Unlike a Process, they outlive it if it is killed.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "agent/output/echo_filter.hpp"
#include "os/descriptor.hpp"
#include "os/process/process.hpp"

namespace polder {

// They share our standard output. Their standard error is passed on, with echoes removed. Only one
// may exist at a time, as it reaps every child of this process.
class AgentProcesses {
 public:
  // Each agent leads a process group of its own, unless all are to be in `one_group`.
  explicit AgentProcesses(bool one_group);
  ~AgentProcesses();  // kills what is left of every group, and waits until it is gone

  pid_t start(const std::vector<std::string>& command, std::optional<int> input = {});
  void kill_group_of(pid_t agent);
  void let_go();  // they outlive the launcher, as if it had been killed
  bool empty() const { return groups_.empty(); }

  // Relays messages for about this long, and returns early with the agents that have ended.
  std::map<pid_t, ProcessEnd> wait(Duration patience);
  void relay_waiting_messages();

 private:
  bool relay_messages();
  std::map<pid_t, ProcessEnd> reap();

  bool one_group_;
  bool has_let_go_ = false;
  std::map<pid_t, pid_t> groups_;  // by agent
  Descriptor messages_in_;
  Descriptor messages_out_;
  std::vector<char> buffer_;
  std::string partial_line_;
  EchoFilter echoes_;
};

}  // namespace polder
