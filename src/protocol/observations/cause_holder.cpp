#include "protocol/observations/cause_holder.hpp"

#include "protocol/observations/trace_entries.hpp"

namespace polder {

using Mode = effect::WriteCauses::Mode;

CauseHolder::CauseHolder(Context& context, Volunteer& self) : context_(context) {
  for (CauseLog& log : std::exchange(self.causes, {})) add_to(found_, std::move(log));
  for (const CauseLog& log : found_) self.causes.push_back(log.outline());
  has_files_ = !found_.empty();
}

bool CauseHolder::takes(const Contact& from, CauseMessage& message) {
  if (auto* shipment = std::get_if<cause::Shipment>(&message.body)) {
    if (context_.plan) keep(from, std::move(*shipment));
  } else if (std::holds_alternative<cause::WantLog>(message.body)) {
    if (context_.plan) hand_out(from);
  } else {
    return false;
  }
  return true;
}

bool CauseHolder::is_root() const { return context_.roster->leader(Pod{0}).id == context_.self.id; }

void CauseHolder::keep(const Contact& from, cause::Shipment shipment) {
  if (!log_ && !shipment.is_whole) return;
  // The record hears of a name at once, and of its last text before the log forgets that.
  context_.entries.merge(trace_entries_of(shipment.part));
  const CauseExtent shipped = shipment.part.extent();
  const bool is_new = !log_ || !log_->extent().includes(shipped);
  const bool is_first = !log_ || (is_root() && !is_archived_);
  CauseLog news = log_ ? shipment.part.beyond(log_->extent()) : CauseLog();
  log_ ? log_->extend(news) : void(log_ = std::move(shipment.part));
  if (is_first) {
    // Nothing counts until the archive has it too.
    receipt_.synced.reset();
    std::ranges::fill(writing_, std::nullopt);
    write(Mode::kBegin, *log_);
  } else if (is_new) {
    write(Mode::kAppend, std::move(news));
  }
  if (shipment.is_whole && !shipped.includes(log_->extent()))
    send_cause(context_, from, {cause::Log{*log_}});
  root_ = from;
  receipt_.serial = shipment.serial;
  send_cause(context_, from, {receipt_});
}

// This run's log begins with the one that the plan names, so either will do.
void CauseHolder::hand_out(const Contact& to) {
  if (log_) return send_cause(context_, to, {cause::Log{*log_}});
  const Plan& plan = *context_.plan;
  if (!plan.causes || !includes(plan.causes->holders, context_.self.id)) return;
  for (const CauseLog& log : found_) {
    if (log.job == plan.job && log.run == plan.causes->run)
      send_cause(context_, to, {cause::Log{log}});
  }
}

void CauseHolder::write(Mode mode, CauseLog log) {
  is_archived_ = is_root() && (is_archived_ || mode != Mode::kAppend);
  has_files_ = mode != Mode::kErase;
  writing_.push_back(log_ ? std::optional(log_->extent()) : std::nullopt);
  context_.emit(effect::WriteCauses{mode, std::move(log), is_archived_});
}

void CauseHolder::erase() {
  found_.clear();
  log_.reset();
  write(Mode::kErase, {context_.plan->job, context_.plan->run});
}

void CauseHolder::note_written() {
  receipt_.synced = std::move(writing_.front());
  writing_.pop_front();
  if (root_) send_cause(context_, *root_, {receipt_});
}

void CauseHolder::think() {
  const Superstep job_save = context_.decisions.recorded;
  if (!context_.plan || std::exchange(trimmed_, job_save) == job_save) return;
  if (log_) take_newer(context_.entries, trace_entries_of(*log_));
  if (log_ && log_->trim(job_save)) write(Mode::kReplace, *log_);
  if (!replays_last_run(context_)) found_.clear();
}

void CauseHolder::note_finish() {
  if (context_.plan && (has_files_ || (context_.decisions.needs_causes && is_root()))) erase();
}

}  // namespace polder
