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

  // Once all seated machines have recorded a change: whether the disks that have not are too few to
  // resume the job by the former list.
  bool may_drop_the_former() const;

 private:
  // A voter without a seat counts if it is in touch, and has recorded that edition.
  bool lacks_most_of(const std::vector<MachineId>& voters, const Voters::Edition& edition) const;
  bool lacks(MachineId voter, const Voters::Edition& edition) const;
  bool is_at_hand(MachineId machine, const Voters::Edition& edition) const;

  Context& context_;
  bool is_outvoted_ = false;
  bool has_said_so_ = false;
  ConditionTimer outvoted_;
};

}  // namespace polder
