// A launcher's stand-ins: one process for each block of its machines. They say when a machine has
// reported or ended, so the launcher reads no folder in which nothing has changed.
#pragma once

#include <functional>
#include <set>

#include "cli/launch/agent_processes.hpp"
#include "cli/remote/transport/tether.hpp"
#include "cli/status/machine_status.hpp"

namespace polder::remote {

// Kills those that a lost launcher has left, and not their agents. Returns the slots that they
// held. Throws UsageError, and kills none, if one is out of this host's reach.
std::set<std::size_t> end_orphaned_stand_ins(const std::filesystem::path& job);

class StandIns {
 public:
  // Throws UsageError if the user's limit on processes is too low for them.
  StandIns(const std::filesystem::path& job, std::size_t machines, std::size_t block_size);

  const std::filesystem::path& directory(std::size_t slot) const {
    return machines_[slot].directory;
  }

  void grow_to(std::size_t machines);

  // The machine's folder must have an assignment.
  void take_up(std::size_t slot);
  bool is_taken_up(std::size_t slot) const { return machines_[slot].is_taken_up; }
  std::size_t machine_count() const;  // that are taken up

  struct End {
    std::size_t slot = 0;
    StandInExit exit = StandInExit::kIncomplete;
    bool has_lost_host = false;
    bool was_killed = false;  // its stand-in
  };

  // As AgentProcesses::wait.
  std::vector<End> wait(Duration patience);

  void recall(std::size_t slot) { machines_[slot].last = read_machine_status(directory(slot)); }
  bool has_report(std::size_t slot) const { return machines_[slot].last.has_value(); }
  std::vector<MachineStatus> statuses() const;  // of those that have one

  void signal_all(int number) const;
  // Kills each stand-in that has no other machines left.
  void abandon(const std::function<bool(std::size_t slot)>& is_hopeless);
  void let_go() { processes_.let_go(); }
  bool are_gone() const { return processes_.empty(); }

 private:
  struct Machine {
    std::filesystem::path directory;
    bool is_taken_up = false;
    std::optional<MachineStatus> last;
  };

  struct Block {
    pid_t process = 0;
    Tether tether;
  };

  std::vector<std::size_t> taken_up_in(std::size_t block) const;
  Block start(std::size_t block);

  std::filesystem::path job_;
  std::size_t block_size_;
  std::vector<Machine> machines_;  // by slot
  AgentProcesses processes_{false};
  std::map<std::size_t, Block> blocks_;  // by number, while they have a machine
};

}  // namespace polder::remote
