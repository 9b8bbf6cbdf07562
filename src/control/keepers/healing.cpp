#include "control/keepers/healing.hpp"

#include <algorithm>

namespace polder::control {
namespace {

using namespace std::chrono_literals;
using Kind = MembershipChange::Kind;

// For a wanted member whose port is closed, as it may be starting.
constexpr Duration kPatience = 2s;

// A silent one is probably busy or catching up, and would only have to begin again. If its machine
// is dead it will not be wanted for long, and if it stands still its own agent restarts it.
constexpr Duration kBusyPatience = 30s;

constexpr unsigned kMostDoublings = 6;

bool is_wanted(const Membership& membership, const EtcdMember& member) {
  return membership.wanted.empty() || std::ranges::count(membership.wanted, member.address) > 0;
}

bool is_dead(const Membership& membership, const EtcdMember& member) {
  if (!member.silent_for) return false;
  const Duration patience = member.refused ? kPatience : kBusyPatience;
  const int factor = member.learner ? 1 << std::min(membership.failed_learners, kMostDoublings) : 1;
  return !is_wanted(membership, member) || *member.silent_for >= factor * patience;
}

std::optional<MembershipChange> settle_learner(const Membership& membership,
                                               const EtcdMember& learner) {
  if (learner.id != membership.invited || !is_wanted(membership, learner) ||
      is_dead(membership, learner)) {
    return MembershipChange{Kind::kRemove, learner.address};
  }
  if (learner.silent_for) return std::nullopt;
  return MembershipChange{Kind::kPromote, learner.address};
}

// A leader that removed itself would cost an election, so it waits for a wanted voter to take over.
std::optional<MembershipChange> retire(const Membership& membership) {
  if (membership.members.size() <= membership.wanted.size()) return std::nullopt;
  for (const EtcdMember& member : membership.members) {
    if (member.id != membership.leader && !is_wanted(membership, member)) {
      return MembershipChange{Kind::kRemove, member.address};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<MembershipChange> next_change(const Membership& membership) {
  const auto& members = membership.members;
  const auto voters = std::ranges::count(members, false, &EtcdMember::learner);
  const auto live_voters = std::ranges::count_if(
      members, [](const EtcdMember& member) { return !member.learner && !member.silent_for; });
  if (2 * live_voters <= voters) return std::nullopt;

  for (const EtcdMember& member : members) {
    if (!member.learner && is_dead(membership, member)) {
      return MembershipChange{Kind::kRemove, member.address};
    }
  }
  for (const EtcdMember& member : members) {
    if (member.learner) return settle_learner(membership, member);
  }
  if (live_voters < voters) return std::nullopt;  // a starting learner would wait for the silent
  if (!membership.available.empty())
    return MembershipChange{Kind::kAddLearner, membership.available.front()};
  return retire(membership);
}

}  // namespace polder::control
