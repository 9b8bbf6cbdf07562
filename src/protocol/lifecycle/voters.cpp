#include "protocol/lifecycle/voters.hpp"

#include <algorithm>

#include "protocol/membership/roster.hpp"
#include "protocol/settings.hpp"

namespace polder {
namespace {

// The list is in every heartbeat and record.
constexpr std::size_t kMostVoters = 15;

}  // namespace

std::set<MachineId> Voters::all() const {
  std::set<MachineId> ids(present.begin(), present.end());
  ids.insert(former.begin(), former.end());
  return ids;
}

bool Voters::includes(MachineId id) const {
  return std::ranges::count(present, id) > 0 || std::ranges::count(former, id) > 0;
}

bool Voters::are_mostly_among(const std::set<MachineId>& ids) const {
  const auto has_majority = [&](const std::vector<MachineId>& list) {
    const auto here = std::ranges::count_if(list, [&](MachineId id) { return ids.contains(id); });
    return list.empty() || 2 * here > std::ssize(list);
  };
  return has_majority(present) && has_majority(former);
}

std::vector<Pod> voting_pods(std::size_t pods) {
  std::vector<Pod> voting(std::min(pods, kMostVoters / kDomains));
  for (std::size_t number = 0; number < voting.size(); ++number)
    voting[number] = static_cast<Pod>(number * pods / voting.size());
  return voting;
}

// One from each of a pod's domains, so that a crash in every pod takes at most half of them.
std::vector<MachineId> due_voters(const Roster& roster, std::size_t pods) {
  std::set<MachineId> due;
  const std::vector<Pod> voting = voting_pods(pods);
  for (const Pod pod : voting) {
    std::set<std::string_view> domains;
    const std::vector<Member>& seats = roster.view(pod).seats;
    const std::size_t share = kMostVoters / voting.size();
    const auto consider = [&](const Member& member) {
      if (domains.size() < share && domains.insert(member.domain).second) due.insert(member.id);
    };
    // Hosts are dealt around the pods, so equal seats of two pods are on neighbouring hosts.
    const std::size_t stride = std::max<std::size_t>(seats.size() / share, 1);
    for (std::size_t at = index(pod) * stride / pods; at < seats.size(); at += stride)
      consider(seats[at]);
    std::ranges::for_each(seats, consider);
  }
  return {due.begin(), due.end()};
}

Voters first_voters(const Roster& roster, std::uint64_t run, std::size_t pods) {
  return {{run}, due_voters(roster, pods)};
}

Voters next_voters(Voters voters, const Roster& roster, std::uint64_t run, std::size_t pods) {
  const Voters::Edition next{run, index(roster.view(Pod{0}).number), voters.edition.back() + 1};
  if (!voters.former.empty()) return {next, std::move(voters.present), {}};
  std::vector<MachineId> due = due_voters(roster, pods);
  if (due != voters.present) return {next, std::move(due), std::move(voters.present)};
  return voters.are_confirmed() ? voters : Voters{next, std::move(voters.present)};
}

}  // namespace polder
