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
  is_outvoted_ = lacks_most_of(voters.present, {}) || lacks_most_of(voters.former, {});
  const Duration waited = outvoted_.held(context_.now, is_outvoted_);
  if (!std::exchange(has_said_so_, waited > kSilentWait) && has_said_so_) {
    context_.emit(effect::Note{"fault", "most of the job's voters are lost, so it waits for them"});
  }
  if (waited > context_.settings.cut_off) {
    context_.time_out("most of the job's voters were lost");
  }
}

bool VoterWatch::may_drop_the_former() const {
  const Voters& voters = context_.decisions.voters;
  return context_.settings.without_majority || !lacks_most_of(voters.former, voters.edition);
}

bool VoterWatch::lacks_most_of(const std::vector<MachineId>& voters,
                               const Voters::Edition& edition) const {
  return 2 * std::ranges::count_if(voters, [&](MachineId id) { return lacks(id, edition); }) >
         std::ssize(voters);
}

bool VoterWatch::lacks(MachineId voter, const Voters::Edition& edition) const {
  if (context_.plan->archived_voters.contains(voter) || is_at_hand(voter, edition)) return false;
  return std::ranges::none_of(context_.decisions.heirs, [&](const auto& heir) {
    return heir.first == voter && is_at_hand(heir.second, edition);
  });
}

bool VoterWatch::is_at_hand(MachineId machine, const Voters::Edition& edition) const {
  const std::optional<Pod> pod = context_.roster->pod_of(machine);
  if (pod && includes(context_.roster->view(*pod).seats, machine)) return true;
  const auto spare = context_.spares.find(machine);
  return spare != context_.spares.end() && spare->second >= edition;
}

}  // namespace polder
