// The disks that a resume needs a majority of, so that two sides of a cut never both resume. They
// follow the machines by joint majority, as in Raft. journal/resume-majority.md has the reasons.
#pragma once

#include <array>
#include <set>
#include <vector>

#include "model/ids.hpp"

namespace polder {

class Roster;

// A disk votes under the id of every machine that has run the job on it.
struct Voters {
  using Edition = std::array<std::uint64_t, 3>;  // the run, the root's view, and a count

  Edition edition{};
  std::vector<MachineId> present;  // sorted. None until a new job's machines all have records
  std::vector<MachineId> former;   // until all have recorded the change, these vote too

  std::set<MachineId> all() const;
  bool are_mostly_among(const std::set<MachineId>& ids) const;

  auto operator<=>(const Voters&) const = default;
  POLDER_FIELDS(edition, present, former)
};

std::vector<Pod> voting_pods(std::size_t pods);

// For the root, once every seated machine has recorded `voters`: the next step toward those
// machines, or in a large job toward a few that are spread over the pods.
Voters next_voters(Voters voters, const Roster& roster, std::uint64_t run, std::size_t pods);

}  // namespace polder
