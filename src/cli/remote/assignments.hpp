// Turns a launcher's options into an assignment for each of its stand-ins, for one run.
#pragma once

#include "cli/remote/launch_tree.hpp"
#include "cli/remote/transport/assignment.hpp"

namespace polder::remote {

// What is settled as a run begins.
struct Dispatch {
  Order common;
  std::vector<Founder> founders;
  std::vector<std::size_t> dealt;  // the slots, by their host numbers
  bool spans_hosts = false;        // so that a loopback address is of no use
  bool sees_saved_disks = false;   // then the hosts may share them, and the first takes the best
  std::string saved_file;          // as in Order, for the founders
  POLDER_FIELDS(common, founders, dealt, spans_hosts, sees_saved_disks, saved_file)
};

// Makes the run's key.
Dispatch begin_dispatch(const RunOptions& options, const Settings& settings, const Fleet& fleet);

class Assignments {
 public:
  // Marks the collected folder for as long as it exists.
  Assignments(const RunOptions& options, const Settings& settings, const Fleet& fleet,
              Dispatch dispatch);
  ~Assignments();

  const Dispatch& dispatch() const { return dispatch_; }
  const std::string& run() const { return dispatch_.common.run; }
  void note_new_hosts() { tree_ = LaunchTree(options_, fleet_); }
  Assignment first(std::size_t slot) const;

  // For a lost agent's successor. The founders may be gone by now, so it gets other addresses too.
  Assignment again(std::size_t slot, const std::vector<std::string>& hints) const;

  // The first slots hold the founders.
  std::size_t founder_count() const { return dispatch_.founders.size(); }

 private:
  Assignment make(const AgentSlot& slot, Settings settings, bool standby) const;
  std::vector<std::string> block_of(std::size_t number) const;

  const RunOptions& options_;
  const Settings& settings_;
  const Fleet& fleet_;
  LaunchTree tree_{options_, fleet_};
  const Dispatch dispatch_;
};

}  // namespace polder::remote
