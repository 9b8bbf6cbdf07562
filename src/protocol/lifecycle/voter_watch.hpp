// The other half of a resume's majority: a run does not go on while the voters that it has lost
// would be enough to resume the job.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class VoterWatch {
 public:
  explicit VoterWatch(Context& context) : context_(context) {}

  // For the root. Halts the job once it has been outvoted for the cut-off time.
  void think();
  bool is_outvoted() const { return is_outvoted_; }

 private:
  void follow_views(const std::set<MachineId>& voters);
  bool has_lost_most_of(const std::vector<MachineId>& voters) const;
  bool is_lost(MachineId voter) const;

  Context& context_;
  std::map<MachineId, std::string> addresses_;  // of the voters that it has seen in a view
  std::set<MachineId> released_;                // those of them that left as planned
  bool is_outvoted_ = false;
  ConditionTimer outvoted_;
};

}  // namespace polder
