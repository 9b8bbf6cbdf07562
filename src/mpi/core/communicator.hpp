#pragma once

#include <map>
#include <optional>

#include "mpi.h"
#include "mpi/core/handles.hpp"

namespace polder::mpi {

using Group = std::vector<int>;  // ranks of the job

struct Dimension {
  int size = 1;
  bool is_periodic = false;
};

struct Communicator {
  std::uint64_t context = 0;  // which keeps its messages apart from those of all others
  Group members;
  int rank = 0;
  std::uint64_t children = 0;
  std::map<Group, std::uint64_t> children_among;
  std::optional<std::vector<Dimension>> grid;

  int size() const { return static_cast<int>(members.size()); }
  int checked_rank(int other) const;

  // Every member calls this alike, and needs no message to agree on the context. Members that give
  // different groups give disjoint ones. None if this rank is not in its group.
  std::optional<Communicator> make_child(Group group);
  // The same, but only the group's members call it.
  std::optional<Communicator> make_child_among(const Group& group);
};

Handles<Communicator>& communicators();
Handles<Group>& groups();

// MPI_UNDEFINED if that rank of the job is not in the group.
int rank_in(const Group& group, int job_rank);

MPI_Comm handle_for(std::optional<Communicator> communicator);

}  // namespace polder::mpi
