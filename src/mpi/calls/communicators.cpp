#include <algorithm>

#include "mpi/core/collectives.hpp"

using namespace polder::mpi;

namespace {

int member_of(const Group& group, int rank) {
  if (rank < 0 || rank >= std::ssize(group))
    fail("a group of %zu has no rank %d", group.size(), rank);
  return group[rank];
}

MPI_Group handle_for_group(Group group) {
  return group.empty() ? MPI_GROUP_EMPTY : groups().add(std::move(group));
}

Group those_of(MPI_Group first, bool are_in, MPI_Group second) {
  Group some = groups()[first];
  std::erase_if(
      some, [&](int rank) { return (rank_in(groups()[second], rank) == MPI_UNDEFINED) == are_in; });
  return some;
}

}  // namespace

int MPI_Comm_rank(MPI_Comm comm, int* rank) {
  const Call call;
  *rank = communicators()[comm].rank;
  return MPI_SUCCESS;
}

int MPI_Comm_size(MPI_Comm comm, int* size) {
  const Call call;
  *size = communicators()[comm].size();
  return MPI_SUCCESS;
}

int MPI_Comm_dup(MPI_Comm comm, MPI_Comm* newcomm) {
  const Call call;
  Communicator& parent = communicators()[comm];
  *newcomm = handle_for(parent.make_child(parent.members));
  communicators()[*newcomm].grid = parent.grid;
  return MPI_SUCCESS;
}

int MPI_Comm_split(MPI_Comm comm, int color, int key, MPI_Comm* newcomm) {
  const Call call;
  struct Wish {
    int color;
    int key;
    int job_rank;
  };
  Communicator& parent = communicators()[comm];
  std::vector<Wish> wishes(parent.size(), {color, key, board().rank});
  MPI_Allgather(MPI_IN_PLACE, 0, MPI_BYTE, wishes.data(), sizeof(Wish), MPI_BYTE, comm);
  std::ranges::stable_sort(wishes, {}, &Wish::key);
  Group group;
  for (const Wish& wish : wishes) {
    if (wish.color == color && color != MPI_UNDEFINED) group.push_back(wish.job_rank);
  }
  *newcomm = handle_for(parent.make_child(std::move(group)));
  return MPI_SUCCESS;
}

// No two ranks share memory.
int MPI_Comm_split_type(MPI_Comm comm, int split_type, int /*key*/, MPI_Info /*info*/,
                        MPI_Comm* newcomm) {
  const Call call;
  const Group alone = split_type == MPI_UNDEFINED ? Group() : Group{board().rank};
  *newcomm = handle_for(communicators()[comm].make_child(alone));
  return MPI_SUCCESS;
}

int MPI_Comm_create(MPI_Comm comm, MPI_Group group, MPI_Comm* newcomm) {
  const Call call;
  *newcomm = handle_for(communicators()[comm].make_child(groups()[group]));
  return MPI_SUCCESS;
}

int MPI_Comm_create_group(MPI_Comm comm, MPI_Group group, int /*tag*/, MPI_Comm* newcomm) {
  const Call call;
  *newcomm = handle_for(communicators()[comm].make_child_among(groups()[group]));
  return MPI_SUCCESS;
}

int MPI_Comm_compare(MPI_Comm comm1, MPI_Comm comm2, int* result) {
  const Call call;
  const Group& first = communicators()[comm1].members;
  const Group& second = communicators()[comm2].members;
  if (first == second) {
    *result = comm1 == comm2 ? MPI_IDENT : MPI_CONGRUENT;
  } else {
    *result = std::ranges::is_permutation(first, second) ? MPI_SIMILAR : MPI_UNEQUAL;
  }
  return MPI_SUCCESS;
}

int MPI_Comm_free(MPI_Comm* comm) {
  const Call call;
  communicators().free(*comm);
  return MPI_SUCCESS;
}

int MPI_Comm_group(MPI_Comm comm, MPI_Group* group) {
  const Call call;
  *group = handle_for_group(communicators()[comm].members);
  return MPI_SUCCESS;
}

int MPI_Group_rank(MPI_Group group, int* rank) {
  const Call call;
  *rank = rank_in(groups()[group], board().rank);
  return MPI_SUCCESS;
}

int MPI_Group_size(MPI_Group group, int* size) {
  const Call call;
  *size = static_cast<int>(groups()[group].size());
  return MPI_SUCCESS;
}

int MPI_Group_incl(MPI_Group group, int n, const int ranks[], MPI_Group* newgroup) {
  const Call call;
  Group chosen;
  for (const int rank : std::span(ranks, n)) chosen.push_back(member_of(groups()[group], rank));
  *newgroup = handle_for_group(std::move(chosen));
  return MPI_SUCCESS;
}

int MPI_Group_excl(MPI_Group group, int n, const int ranks[], MPI_Group* newgroup) {
  const Call call;
  Group rest = groups()[group];
  for (const int rank : std::span(ranks, n)) std::erase(rest, member_of(groups()[group], rank));
  *newgroup = handle_for_group(std::move(rest));
  return MPI_SUCCESS;
}

int MPI_Group_union(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  const Call call;
  Group both = groups()[group1];
  std::ranges::copy(those_of(group2, false, group1), std::back_inserter(both));
  *newgroup = handle_for_group(std::move(both));
  return MPI_SUCCESS;
}

int MPI_Group_intersection(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  const Call call;
  *newgroup = handle_for_group(those_of(group1, true, group2));
  return MPI_SUCCESS;
}

int MPI_Group_difference(MPI_Group group1, MPI_Group group2, MPI_Group* newgroup) {
  const Call call;
  *newgroup = handle_for_group(those_of(group1, false, group2));
  return MPI_SUCCESS;
}

int MPI_Group_translate_ranks(MPI_Group group1, int n, const int ranks1[], MPI_Group group2,
                              int ranks2[]) {
  const Call call;
  std::transform(ranks1, ranks1 + n, ranks2, [&](int rank) {
    if (rank == MPI_PROC_NULL) return rank;
    return rank_in(groups()[group2], member_of(groups()[group1], rank));
  });
  return MPI_SUCCESS;
}

int MPI_Group_free(MPI_Group* group) {
  const Call call;
  groups().free(*group);
  return MPI_SUCCESS;
}
