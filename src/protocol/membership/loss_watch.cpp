#include "protocol/membership/loss_watch.hpp"

#include <fmt/core.h>

#include "protocol/membership/failure_detector.hpp"

namespace polder {

void watch_for_losses(Context& context) {
  const Duration patience = context.patience();
  if (patience >= context.settings.cut_off) return;
  Post& post = context.post;
  const Roster& roster = *context.roster;
  std::map<Pod, Duration> silences;
  for (const MachineId id : post.unanswered_for(patience / 3)) {
    const std::optional<Pod> pod = roster.pod_of(id);
    // Silence on a link that has yet to wake says nothing.
    if (pod && includes(roster.view(*pod).seats, id) && (post.last_heard(id) || post.is_gone(id)))
      silences[*pod] = std::max(silences[*pod], post.unanswered(id));
  }
  for (const auto& [pod, longest] : silences) {
    // A pod that still has these replaces all the others by itself.
    const std::vector<Member> keepers = roster.keepers();
    std::vector<Member> silent;
    for (std::size_t place = 0; const Member& machine : machines_by_office(roster.view(pod))) {
      if (place++ <= kDeputies || includes(keepers, machine.id)) post.ask(machine, Pulse{});
      if (post.unanswered(machine.id) > patience / 2) silent.push_back(machine);
    }
    if (longest <= patience || count_domains(silent) < 2) continue;
    context.time_out(
        fmt::format("part of pod {} was silent for {:g} s: {} and {} did not answer {}", index(pod),
                    seconds(patience), silent[0].name, silent[1].name, context.self.name));
  }
}

}  // namespace polder
