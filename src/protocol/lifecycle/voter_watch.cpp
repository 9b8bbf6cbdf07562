#include "protocol/lifecycle/voter_watch.hpp"

#include <algorithm>

namespace polder {
namespace {

// Voters without a seat need a moment to get in touch with a new root.
constexpr Duration kSilentWait = 1s;

}  // namespace

void VoterWatch::think() {
  if (context_.settings.without_majority || !context_.directory.knows_all()) return;
  const Voters& voters = context_.decisions.voters;
  follow_views(voters.all());
  is_outvoted_ = lacks_most_of(voters.present, {}) || lacks_most_of(voters.former, {});
  const Duration waited = outvoted_.held(context_.now, is_outvoted_);
  if (!std::exchange(has_said_so_, waited > kSilentWait) && has_said_so_) {
    context_.emit(effect::Note{"fault", "most of the job's voters are lost, so it waits for them"});
  }
  if (waited > context_.settings.cut_off) {
    context_.conclude(Outcome::kHalted, "most of the job's voters were lost");
  }
}

bool VoterWatch::may_drop_the_former() const {
  const Voters& voters = context_.decisions.voters;
  return context_.settings.without_majority || !lacks_most_of(voters.former, voters.edition);
}

void VoterWatch::follow_views(const std::set<MachineId>& voters) {
  std::erase_if(addresses_, [&](const auto& entry) { return !voters.contains(entry.first); });
  for (const MachineId id : voters) {
    const std::optional<Pod> pod = context_.roster->pod_of(id);
    if (!pod || addresses_.contains(id)) continue;
    const PodView& view = context_.roster->view(*pod);
    for (const std::vector<Member>& members : {view.seats, former_members(view)}) {
      const auto member = std::ranges::find(members, id, &Member::id);
      if (member != members.end()) addresses_.try_emplace(id, member->address);
    }
  }
}

bool VoterWatch::lacks_most_of(const std::vector<MachineId>& voters,
                               const Voters::Edition& edition) const {
  return 2 * std::ranges::count_if(voters, [&](MachineId id) { return lacks(id, edition); }) >
         std::ssize(voters);
}

// A machine returns under a new id. Only the archive's votes have no address in the plan.
bool VoterWatch::lacks(MachineId voter, const Voters::Edition& edition) const {
  const Roster& roster = *context_.roster;
  const std::optional<Pod> own = roster.pod_of(voter);
  if (own && includes(roster.view(*own).seats, voter)) return false;
  const auto address = addresses_.find(voter);
  if (address == addresses_.end()) return !context_.plan->voters.all().contains(voter);
  for (const Pod pod : context_.seating.pods()) {
    if (std::ranges::count(roster.view(pod).seats, address->second, &Member::address) > 0)
      return false;
  }
  const auto spare = context_.spares.find(address->second);
  return spare == context_.spares.end() || spare->second < edition;
}

}  // namespace polder
