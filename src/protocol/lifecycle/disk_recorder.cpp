#include "protocol/lifecycle/disk_recorder.hpp"

namespace polder {

void DiskRecorder::report(Condition& condition) const {
  if (!synced_ || synced_->seats != record_->seats) return;
  condition.recorded = synced_->job_save;
  condition.voters = synced_->voters.edition;
}

Heirs DiskRecorder::inheritance() const {
  Heirs heirs;
  if (!is_of_this_job()) return heirs;
  const MachineId self = context_.self.id;
  for (const MachineId id : record_->ids) {
    if (id != self && context_.decisions.voters.includes(id)) heirs.emplace(id, self);
  }
  return heirs;
}

DiskRecord DiskRecorder::draft() const {
  const Plan& plan = *context_.plan;
  const JobDecisions& decisions = context_.decisions;
  DiskRecord draft{.job = plan.job,
                   .run = plan.run,
                   .fingerprint = plan.fingerprint,
                   .job_save = decisions.secured,
                   .printed = decisions.printed,
                   .seat_count = context_.seating.seats().count,
                   .first_seat_count = plan.first_seat_count,
                   .voters = decisions.voters,
                   .retired = plan.retired,
                   .went_back_in = plan.went_back_in,
                   .observes = decisions.observes,
                   .may_differ = decisions.may_differ,
                   .printed_bytes = decisions.printed_bytes,
                   .starts = plan.starts,
                   .ancestors = plan.ancestors,
                   .entries = context_.entries};
  if (is_of_this_job()) {
    draft.ids = record_->ids;
    // A machine that returns to its run has yet to hear of what it once knew.
    if (record_->run == plan.run) {
      draft.job_save = std::max(draft.job_save, record_->job_save);
      draft.printed = std::max(draft.printed, record_->printed);
      draft.printed_bytes = std::max(draft.printed_bytes, record_->printed_bytes);
      draft.may_differ = draft.may_differ || record_->may_differ;
      draft.voters = std::max(draft.voters, record_->voters);
    }
  }
  if (draft.job_save <= plan.superstep) draft.saved_with = plan.saved_with;
  draft.ids.insert(context_.self.id);
  return draft;
}

bool DiskRecorder::is_behind() const {
  const JobDecisions& decisions = context_.decisions;
  return !is_of_this_job() || record_->run != context_.plan->run ||
         decisions.secured > record_->job_save || decisions.voters > record_->voters ||
         context_.entries != record_->entries || (decisions.may_differ && !record_->may_differ);
}

bool DiskRecorder::is_writing_a_mark() const {
  return record_ && (!synced_ || synced_->printed < record_->printed);
}

void DiskRecorder::write(DiskRecord record) {
  record_ = std::move(record);
  context_.emit(effect::WriteRecord{*record_});
}

}  // namespace polder
