#pragma once

#include "check/ledger.hpp"
#include "check/violation.hpp"
#include "protocol/membership/roster.hpp"

namespace polder::sim {

// Promise 4. A pod that no fault has hit, and that has no slow machine, starts its workers once in
// a run, and once more for each machine that it gains.
class RestartCheck : public Observer {
 public:
  RestartCheck(World& world, const Ledger& ledger) : world_(world), ledger_(ledger) {}

  void on_run() override { starts_.clear(); }

  void on_effect(Agent&, Effect& effect) override {
    const auto* start = std::get_if<effect::StartWorker>(&effect);
    if (!start || ++starts_[start->rank] == 1) return;
    const Pod pod = world_.settings.shape.pod_of(start->rank);
    const PodView& first = ledger_.plan()->views.at(index(pod));
    const bool has_grown = machines_of(ledger_.view(pod)).size() + 1 >=
                           machines_of(first).size() + starts_[start->rank];
    require(ledger_.was_hurt(pod) || ledger_.has_swapped(pod) || has_grown,
            "pod {} restarted, although no fault hit it", index(pod));
  }

 private:
  World& world_;
  const Ledger& ledger_;
  std::map<Rank, std::size_t> starts_;
};

}  // namespace polder::sim
