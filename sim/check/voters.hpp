#pragma once

#include "check/ledger.hpp"
#include "check/violation.hpp"
#include "protocol/membership/roster.hpp"

namespace polder::sim {

// A pod reads as protected only once the voters have done without every machine that it has lost.
class VoterCheck : public Observer {
 public:
  VoterCheck(World& world, Ledger& ledger) : world_(world), ledger_(ledger) {
    ledger.listeners.push_back(std::bind_front(&VoterCheck::hear, this));
  }

  void on_run() override { recorded_.clear(); }

  void on_effect(Agent&, Effect& effect) override {
    const auto* write = std::get_if<effect::WriteRecord>(&effect);
    if (write && !write->record.voters.present.empty())
      recorded_.insert(write->record.voters.all());
  }

 private:
  void hear(const Agent& reporter, const Status& status) const {
    const Pod pod = *status.pod;
    const PodStatus& shown = status.pods.at(index(pod));
    if (world_.settings.without_majority || !shown.is_protected ||
        shown.view.number == ViewNumber{} || shown.view.number != ledger_.view(pod).number)
      return;
    const auto has_followed = [&](const std::set<MachineId>& voters) {
      return std::ranges::all_of(ledger_.ever_seated(pod), [&](const Agent* agent) {
        const MachineId id = agent->member().id;
        return includes(shown.view.seats, id) || !voters.contains(id);
      });
    };
    require(std::ranges::any_of(recorded_, has_followed),
            "{} shows pod {} as protected, although a machine that it has lost still votes",
            reporter.member().name, index(pod));
  }

  World& world_;
  const Ledger& ledger_;
  std::set<std::set<MachineId>> recorded_;  // in this run
};

}  // namespace polder::sim
