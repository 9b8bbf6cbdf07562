#include "protocol/lifecycle/voter_watch.hpp"

#include <algorithm>

namespace polder {

void VoterWatch::think() {
  if (context_.settings.without_majority || !context_.directory.knows_all()) return;
  const Voters& voters = context_.decisions.voters;
  follow_views(voters.all());
  const bool was_outvoted = std::exchange(
      is_outvoted_, has_lost_most_of(voters.present) || has_lost_most_of(voters.former));
  if (is_outvoted_ && !was_outvoted) {
    context_.emit(effect::Note{"fault", "most of the job's voters are lost, so it waits for them"});
  }
  if (outvoted_.held(context_.now, is_outvoted_) > context_.settings.cut_off) {
    context_.conclude(Outcome::kHalted, "most of the job's voters were lost");
  }
}

void VoterWatch::follow_views(const std::set<MachineId>& voters) {
  std::erase_if(addresses_, [&](const auto& entry) { return !voters.contains(entry.first); });
  std::erase_if(released_, [&](MachineId id) { return !voters.contains(id); });
  for (const MachineId id : voters) {
    const std::optional<Pod> pod = context_.roster->pod_of(id);
    if (!pod) continue;
    const PodView& view = context_.roster->view(*pod);
    if (view.leaving && view.leaving->id == id) released_.insert(id);
    for (const std::vector<Member>* members : {&view.seats, &view.evicted}) {
      const auto member = std::ranges::find(*members, id, &Member::id);
      if (member != members->end()) addresses_.try_emplace(id, member->address);
    }
  }
}

bool VoterWatch::has_lost_most_of(const std::vector<MachineId>& voters) const {
  return 2 * std::ranges::count_if(voters, [&](MachineId id) { return is_lost(id); }) >
         std::ssize(voters);
}

// The plan has counted the voters of earlier runs. One of this run returns under a new id.
bool VoterWatch::is_lost(MachineId voter) const {
  const Roster& roster = *context_.roster;
  const std::optional<Pod> own = roster.pod_of(voter);
  if (own && includes(roster.view(*own).seats, voter)) return false;
  if (context_.plan->voters.all().contains(voter) || released_.contains(voter)) return false;
  const auto address = addresses_.find(voter);
  if (address == addresses_.end()) return true;
  for (const Pod pod : context_.seating.pods()) {
    if (std::ranges::count(roster.view(pod).seats, address->second, &Member::address) > 0)
      return false;
  }
  return !context_.spare_addresses.contains(address->second);
}

}  // namespace polder
