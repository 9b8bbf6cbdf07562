// Says when a worker may rightly go on from a save in another way than the footprint in it tells.
#pragma once

#include "model/worker_messages.hpp"
#include "protocol/fingerprint.hpp"
#include "protocol/lifecycle/first_mark.hpp"
#include "protocol/messages/records.hpp"
#include "protocol/settings.hpp"

namespace polder {

// An earlier run may have accepted a change and saved nothing since, which its records tell. A
// machine that is seated in a later view may not have been given the run's flags. A run that
// may differ, as from an older save, cannot tell what was accepted since.
inline to_worker::Circumstances circumstances_of(const Plan& plan, const Settings& settings,
                                                 ViewNumber view) {
  const auto accepted = plan.entries.find("inputs.accepted");
  const bool has_accepted = accepted != plan.entries.end() && !accepted->second.value.empty();
  const auto timeline = plan.entries.find(kTimelineEntry);
  std::set<std::uint64_t> ancestors;
  for (const ChainLink::Source& source : plan.link.sources) ancestors.insert(source.run);
  for (const auto& [run, followed] : plan.link.followed) {
    if (followed.is_ancestor) ancestors.insert(run);
  }
  return {.run = plan.run,
          .facts = digest_of_facts(plan.fingerprint),
          .may_have_accepted = settings.accept_changed_program || settings.accept_changed_inputs ||
                               has_accepted || plan.may_differ || view > ViewNumber{},
          .may_differ = plan.may_differ,
          .timeline = timeline != plan.entries.end() ? timeline->second.version : plan.run,
          .ancestors = {ancestors.begin(), ancestors.end()},
          .resumes_a_halt = plan.resumes_a_halt};
}

}  // namespace polder
