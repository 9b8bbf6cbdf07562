#pragma once

#include "check/ledger.hpp"
#include "check/violation.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {

// No job takes a disk that has another's save, and no resume goes without its voters. It goes by
// the disks, not by what was offered.
class ResumeCheck : public Observer {
 public:
  ResumeCheck(World& world, const Ledger& ledger) : world_(world), ledger_(ledger) {}

  void on_run() override { first_agent_ = world_.agents.size(); }

  void on_commit(const StoreEntry& entry) override {
    if (entry.key != keys::kPlan) return;
    const Plan& plan = *ledger_.plan();
    std::set<MachineId> votes;
    for (std::size_t number = first_agent_; number < world_.agents.size(); ++number)
      add_votes(world_.agents[number].host(), votes);
    for (const Host& wreck : world_.wrecks) add_votes(wreck, votes);
    if (world_.settings.start_over) given_up_.insert(plan.retired.begin(), plan.retired.end());
    const bool is_new = jobs_.insert(plan.job).second;
    require(is_new || world_.settings.without_majority || world_.archive ||
                plan.voters.are_mostly_among(votes),
            "the job resumed without most of its voters");
  }

  void on_effect(Agent& agent, Effect& effect) override {
    const auto* write = std::get_if<effect::WriteRecord>(&effect);
    const std::optional<DiskRecord>& old = agent.host().disk.record;
    if (!write || !old || old->job == write->record.job) return;
    if (world_.settings.start_over) given_up_.insert(old->job);
    require(old->finished || old->job_save == Superstep{} || given_up_.contains(old->job),
            "{} drops the record of another job's save", agent.member().name);
  }

 private:
  static void add_votes(const Host& host, std::set<MachineId>& votes) {
    if (host.disk.record) votes.insert(host.disk.record->ids.begin(), host.disk.record->ids.end());
  }

  World& world_;
  const Ledger& ledger_;
  std::size_t first_agent_ = 0;  // of this run
  std::set<JobId> jobs_;         // that have run
  std::set<JobId> given_up_;
};

}  // namespace polder::sim
