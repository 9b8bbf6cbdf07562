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
  std::vector<MachineId> present;  // sorted. None in a job that is not protected
  std::vector<MachineId> former;   // until all have recorded the change, these vote too

  std::set<MachineId> all() const;
  bool includes(MachineId id) const;
  bool are_mostly_among(const std::set<MachineId>& ids) const;
  // A job's first plan names them, before any has a record. The root confirms them once all have.
  bool are_confirmed() const { return edition.back() > 0; }

  auto operator<=>(const Voters&) const = default;
  POLDER_FIELDS(edition, present, former)
};

// Pairs of a voter and a machine that has its disk under a later id.
using Heirs = std::set<std::pair<MachineId, MachineId>>;

std::vector<Pod> voting_pods(std::size_t pods);

// The seated machines, or in a large job a few that are spread over the pods.
std::vector<MachineId> due_voters(const Roster& roster, std::size_t pods);

Voters first_voters(const Roster& roster, std::uint64_t run, std::size_t pods);

// For the root, once every seated machine has recorded `voters`: the next step toward the due ones.
Voters next_voters(Voters voters, const Roster& roster, std::uint64_t run, std::size_t pods);

}  // namespace polder
