#include "protocol/lifecycle/voters.hpp"

#include <algorithm>

#include "protocol/membership/roster.hpp"

namespace polder {
namespace {

// The list is in every heartbeat and record.
constexpr std::size_t kMostVoters = 15;

}  // namespace

bool Voters::are_mostly_among(const std::set<MachineId>& ids) const {
  const auto has_majority = [&](const std::vector<MachineId>& list) {
    const auto here = std::ranges::count_if(list, [&](MachineId id) { return ids.contains(id); });
    return list.empty() || 2 * here > std::ssize(list);
  };
  return has_majority(present) && has_majority(former);
}

Voters next_voters(Voters voters, const Roster& roster, std::uint64_t run, std::size_t pods,
                   std::size_t machines) {
  const Voters::Edition next{run, index(roster.view(Pod{0}).number), voters.edition.back() + 1};
  if (!voters.former.empty()) return {next, std::move(voters.present), {}};

  std::set<MachineId> due;
  const std::size_t count = std::min(machines, kMostVoters);
  for (std::size_t voter = 0; voter < count; ++voter) {
    const std::vector<Member>& seats = roster.view(static_cast<Pod>(voter * pods / count)).seats;
    due.insert(seats[voter % seats.size()].id);
  }
  if (std::ranges::equal(due, voters.present)) return voters;
  return {next, {due.begin(), due.end()}, std::move(voters.present)};
}

}  // namespace polder
