// Turns a launcher's options into an assignment for each of its stand-ins, for one run.
#pragma once

#include "cli/launch/saved_disks.hpp"
#include "cli/remote/launch_tree.hpp"
#include "cli/remote/transport/assignment.hpp"

namespace polder::remote {

class Assignments {
 public:
  // Makes the run's key, and marks the collected folder for as long as it exists.
  Assignments(const RunOptions& options, const Settings& settings, const Fleet& fleet);
  ~Assignments();

  const std::string& run() const { return common_.run; }
  Assignment first(std::size_t slot) const;

  // For a lost agent's successor. The founders may be gone by now, so it gets other addresses too.
  Assignment again(std::size_t slot, const std::vector<std::string>& hints) const;

  // The first slots hold the founders.
  std::size_t founder_count() const { return founders_.size(); }

  // Then the hosts may share them, and whichever comes first takes the best.
  bool sees_saved_disks() const { return saved_.in_sight > 0; }

 private:
  Assignment make(const AgentSlot& slot, Settings settings, bool standby) const;
  std::vector<std::string> block_of(std::size_t number) const;
  std::uint16_t port_of(const AgentSlot& slot) const;

  const RunOptions& options_;
  const Settings& settings_;
  const Fleet& fleet_;
  LaunchTree tree_{options_, fleet_};
  SavedDisks saved_;
  Order common_;
  std::vector<Founder> founders_;
  std::vector<std::size_t> dealt_;  // the slots, by their host numbers
  bool spans_hosts_ = false;        // so that a loopback address is of no use
};

}  // namespace polder::remote
