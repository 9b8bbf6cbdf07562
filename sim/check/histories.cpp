#include "check/histories.hpp"

#include "check/violation.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::sim {

HistoryCheck::Way HistoryCheck::way_to(Point point) const {
  Way way;
  for (; runs_.contains(point.run); point.run = runs_.at(point.run).origin.run) {
    way[point.run] = point.superstep;
    point.superstep = std::min(point.superstep, runs_.at(point.run).origin.superstep);
  }
  return way;
}

// A run also names the job save that it began with.
HistoryCheck::Point HistoryCheck::maker_of(Point save) const {
  while (runs_.contains(save.run) && save.superstep <= runs_.at(save.run).origin.superstep)
    save.run = runs_.at(save.run).origin.run;
  return save;
}

void HistoryCheck::on_commit(const StoreEntry& entry) {
  if (entry.key != keys::kPlan) return;
  const Plan& plan = *ledger_.plan();
  const Settings& settings = world_.settings;
  lacked_a_majority_ = lacked_a_majority_ || settings.without_majority || !settings.protect;
  // An archive has all votes, but hears of a job save only after the disks.
  if (const auto last = runs_.find(last_run_); world_.archive && last != runs_.end())
    lacked_a_majority_ = lacked_a_majority_ || plan.superstep < last->second.job_save;
  last_run_ = plan.run;
  const Point origin{plan.origin_run, plan.superstep};
  const bool is_chosen = settings.accept_older_save || !settings.resume_from.empty();
  Way way = way_to(origin);
  for (const Host& host : world_.hosts) {
    const std::optional<DiskRecord>& record = host.disk.record;
    if (!record || record->job != plan.job || record->job_save == Superstep{}) continue;
    const Point save = maker_of({record->run, record->job_save});
    if (is_chosen) {
      for (const auto& [run, superstep] : way_to(save))
        given_up_[run] = std::max(given_up_[run], superstep);
    }
    if (!host.agent || !ledger_.pod_of(*host.agent)) continue;
    require(save.superstep <= std::max(way[save.run], given_up_[save.run]),
            "the job resumed from superstep {}, although a record names job save {}{}",
            index(plan.superstep), index(save.superstep),
            save.superstep <= plan.superstep ? " of another history" : "");
  }
  runs_[plan.run] = {origin, plan.voters};
}

void HistoryCheck::on_input(Agent&, Input& input) {
  const auto* written = std::get_if<input::RecordWritten>(&input);
  const auto run = written ? runs_.find(written->record.run) : runs_.end();
  if (run == runs_.end()) return;
  const DiskRecord& record = written->record;
  Run& known = run->second;
  if (record.job_save > known.job_save) known = {known.origin, record.voters, {}, record.job_save};
  if (record.job_save == known.job_save)
    known.heard_by.insert(record.ids.begin(), record.ids.end());
}

bool HistoryCheck::may_have_forked() const {
  return lacked_a_majority_ || std::ranges::any_of(runs_, [](const auto& entry) {
           return !entry.second.voters.are_mostly_among(entry.second.heard_by);
         });
}

}  // namespace polder::sim
