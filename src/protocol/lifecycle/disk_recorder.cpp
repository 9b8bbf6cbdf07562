#include "protocol/lifecycle/disk_recorder.hpp"

#include "model/codec.hpp"
#include "protocol/lifecycle/first_mark.hpp"

namespace polder {

void DiskRecorder::report(Condition& condition) const {
  if (!synced_ || synced_->seats != record_->seats) return;
  if (shortfall_.empty()) condition.recorded = synced_->job_save;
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
                   .link = plan.link,
                   .observes = decisions.observes,
                   .needs_causes = decisions.needs_causes,
                   .last_line = decisions.last_line,
                   .printed_bytes = decisions.printed_bytes,
                   .was_stopped = decisions.stopping,
                   .entries = context_.entries,
                   .elders = plan.elders,
                   .seat_memory_bytes = decisions.seat_memory_bytes,
                   .retired_at = plan.retired_at};
  if (decisions.needs_causes)
    take_newer(draft.entries, {{kShownCausesEntry, decisions.shown_causes}});
  if (decisions.has_kept_lines)
    draft.entries[kKeptLinesEntry] = {plan.run, encode(decisions.first_kept_byte).header};
  if (is_of_this_job()) {
    draft.ids = record_->ids;
    if (draft.seat_memory_bytes == 0 && record_->seat_count == draft.seat_count)
      draft.seat_memory_bytes = record_->seat_memory_bytes;  // until this run has weighed a seat
    // A machine that returns to its run has yet to hear of what it once knew.
    if (record_->run == plan.run) {
      draft.job_save = std::max(draft.job_save, record_->job_save);
      draft.printed = std::max(draft.printed, record_->printed);
      draft.printed_bytes = std::max(draft.printed_bytes, record_->printed_bytes);
      draft.observes = draft.observes || record_->observes;
      draft.needs_causes = draft.needs_causes || record_->needs_causes;
      draft.last_line = std::max(draft.last_line, record_->last_line);
      draft.voters = std::max(draft.voters, record_->voters);
      take_newer(draft.entries, record_->entries);
    }
  }
  if (draft.job_save <= plan.superstep) {
    draft.saved_with = plan.saved_with;
    draft.given_up = plan.given_up;
  }
  draft.ids.insert(context_.self.id);
  return draft;
}

bool DiskRecorder::is_behind() const {
  const JobDecisions& decisions = context_.decisions;
  const auto is_unrecorded = [&](const auto& entry) {
    const auto found = record_->entries.find(entry.first);
    return found == record_->entries.end() || found->second < entry.second;
  };
  return !is_of_this_job() || record_->run != context_.plan->run ||
         decisions.secured > record_->job_save || decisions.voters > record_->voters ||
         record_->elders != context_.plan->elders ||
         std::ranges::any_of(context_.entries, is_unrecorded) ||
         (decisions.stopping && !record_->was_stopped) ||
         (decisions.needs_causes && !record_->needs_causes);
}

bool DiskRecorder::is_writing_a_mark() const {
  return record_ &&
         (!synced_ || synced_->printed < record_->printed || synced_->entries != record_->entries);
}

bool DiskRecorder::lacks_mark_of_causes() const {
  const NamedEntries& entries = record_.value().entries;
  const auto mark = entries.find(kShownCausesEntry);
  return mark != entries.end() && mark->second < context_.decisions.shown_causes;
}

// A stop's job save counts once the archive has a record of it, so that one must tell of the stop.
void DiskRecorder::write(DiskRecord record) {
  record.was_stopped = record.was_stopped || context_.decisions.stopping;
  if (is_of_this_job() && record_->run == record.run) {
    POLDER_ASSERT(record.link == record_->link);
    POLDER_ASSERT(record.job_save >= record_->job_save && record.voters >= record_->voters);
  }
  record_ = std::move(record);
  is_writing_ = true;
  context_.emit(effect::WriteRecord{*record_});
}

void DiskRecorder::note_written(input::RecordWritten written) {
  synced_ = std::move(written.record);
  shortfall_ = std::move(written.shortfall);
  is_writing_ = false;
}

// A seat that has just moved reaches the archive late. One whose host sees another folder never
// does. What the run began with may be slow to copy, or be lost, so it only goes unreported.
void DiskRecorder::await_archive() {
  const bool is_due = !shortfall_.empty() && synced_->job_save > context_.plan->superstep;
  if (falling_short_.held(context_.now, is_due) > context_.settings.cut_off)
    return context_.conclude(Outcome::kHalted, shortfall_);
  if (!shortfall_.empty() && !is_writing_ && asking_.allows(context_.now, kPatience))
    write(*record_);
}

}  // namespace polder
