#include "mpi/core/communicator.hpp"

#include <algorithm>
#include <array>
#include <numeric>
#include <string_view>

namespace polder::mpi {
namespace {

std::uint64_t digest_of(const auto& numbers) {
  const auto* const bytes = reinterpret_cast<const char*>(numbers.data());
  return std::hash<std::string_view>()({bytes, numbers.size() * sizeof numbers[0]});
}

Handles<Communicator> predefined_communicators() {
  Group all(board().ranks);
  std::iota(all.begin(), all.end(), 0);
  Handles<Communicator> communicators(MPI_COMM_WORLD, "communicator");
  communicators.predefine(MPI_COMM_WORLD, {MPI_COMM_WORLD, std::move(all), board().rank});
  communicators.predefine(MPI_COMM_SELF, {MPI_COMM_SELF, {board().rank}});
  return communicators;
}

Handles<Group> predefined_groups() {
  Handles<Group> groups(MPI_GROUP_EMPTY, "group");
  groups.predefine(MPI_GROUP_EMPTY, {});
  return groups;
}

}  // namespace

Handles<Communicator>& communicators() {
  static auto& communicators = immortal(predefined_communicators());
  return communicators;
}

Handles<Group>& groups() {
  static auto& groups = immortal(predefined_groups());
  return groups;
}

int Communicator::checked_rank(int other) const {
  if (other < 0 || other >= size()) fail("a communicator of %d has no rank %d", size(), other);
  return other;
}

std::optional<Communicator> Communicator::make_child(Group group) {
  const std::array descent{context, ++children};
  const int own = rank_in(group, board().rank);
  if (own == MPI_UNDEFINED) return std::nullopt;
  return Communicator{digest_of(descent), std::move(group), own};
}

std::optional<Communicator> Communicator::make_child_among(const Group& group) {
  return Communicator{.context = context + digest_of(group), .children = children_among[group]++}
      .make_child(group);
}

int rank_in(const Group& group, int job_rank) {
  const auto found = std::ranges::find(group, job_rank);
  return found != group.end() ? static_cast<int>(found - group.begin()) : MPI_UNDEFINED;
}

MPI_Comm handle_for(std::optional<Communicator> communicator) {
  return communicator ? communicators().add(std::move(*communicator)) : MPI_COMM_NULL;
}

}  // namespace polder::mpi
