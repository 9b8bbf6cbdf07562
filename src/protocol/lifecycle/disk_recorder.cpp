#include "protocol/lifecycle/disk_recorder.hpp"

namespace polder {

DiskRecord DiskRecorder::draft() const {
  const Plan& plan = *context_.plan;
  const JobDecisions& decisions = context_.decisions;
  return {plan.job, plan.run, plan.fingerprint, {}, decisions.secured, decisions.printed};
}

Superstep DiskRecorder::recorded() const {
  return synced_ && synced_->seats == record_->seats ? synced_->job_save : Superstep{};
}

// False if there was nothing to give away.
bool DiskRecorder::bequeath_all_but(const std::set<Seat>& kept) {
  const JobId job = context_.plan->job;
  if (!record_ || record_->job != job) return false;
  std::map<Seat, std::string> heirs;
  for (const Seat seat : record_->seats) {
    if (kept.contains(seat) || !context_.seating.seats().contains(seat)) continue;
    if (!context_.roster->has(context_.seating.pod_of(seat))) continue;
    heirs[seat] = context_.roster->occupant(seat).address;
  }
  if (heirs.empty()) return false;
  const JobDecisions& decisions = context_.decisions;
  if (bequest_.holds_for(job, decisions.job_save)) heirs.merge(bequest_.heirs);
  bequest_ = {job, std::max(decisions.job_save, decisions.storing), std::move(heirs)};
  return true;
}

void DiskRecorder::write(DiskRecord record) {
  const bool has_bequeathed = bequeath_all_but(record.seats);
  record_ = std::move(record);
  context_.emit(
      effect::WriteRecord{*record_, has_bequeathed ? std::optional(bequest_) : std::nullopt});
}

}  // namespace polder
