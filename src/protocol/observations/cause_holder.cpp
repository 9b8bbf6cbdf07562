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
    if (context_.plan) keep(from, *shipment);
  } else if (const auto* want = std::get_if<cause::WantLog>(&message.body)) {
    if (context_.plan) hand_out(from, want->after);
  } else {
    return false;
  }
  return true;
}

bool CauseHolder::is_root() const { return context_.roster->leader(Pod{0}).id == context_.self.id; }

void CauseHolder::keep(const Contact& from, const cause::Shipment& shipment) {
  if (!log_ && !shipment.is_whole) return;
  if (std::optional<CauseLog> news = arriving_.add(shipment.part)) {
    store(std::move(*news));
    if (shipment.is_whole && !shipment.part.whole.includes(log_.value().extent()))
      hand_out(from, shipment.part.whole);
  }
  root_ = from;
  receipt_.serial = shipment.serial;
  receipt_.arrived = arriving_.extent();
  send_cause(context_, from, {receipt_});
}

void CauseHolder::store(CauseLog news) {
  // The record hears of a name at once, and of its last text before the log forgets that.
  NamedEntries traces = trace_entries_of(news);
  take_newer(traces_, traces);
  context_.entries.merge(traces);
  const bool is_new = !log_ || !log_->extent().includes(news.extent());
  const bool is_first = !log_ || (is_root() && !is_archived_);
  log_ ? log_->extend(news) : void(log_ = news);
  arriving_.skip(*log_);
  if (is_first) {
    // Nothing counts until the archive has it too.
    receipt_.synced.reset();
    std::ranges::fill(writing_, std::nullopt);
    write(Mode::kBegin, *log_);
  } else if (is_new) {
    write(Mode::kAppend, std::move(news));
  }
}

// This run's log begins with the one that the plan names, so either will do.
void CauseHolder::hand_out(const Contact& to, const CauseExtent& after) {
  const auto send = [&](const CauseLog& log) {
    send_cause(
        context_, to,
        {cause::Log{next_part(log, after, log.extent(), context_.settings.observed_part_bytes)}});
  };
  if (log_) return send(*log_);
  const Plan& plan = *context_.plan;
  if (!plan.causes || !includes(plan.causes->holders, context_.self.id)) return;
  for (const CauseLog& log : found_) {
    if (log.job == plan.job && log.run == plan.causes->run) send(log);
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
  arriving_ = {};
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
  if (log_) take_newer(context_.entries, traces_);
  if (log_ && log_->trim(job_save)) write(Mode::kReplace, *log_);
  if (!replays_last_run(context_)) found_.clear();
}

void CauseHolder::note_finish() {
  if (context_.plan && (has_files_ || (context_.decisions.needs_causes && is_root()))) erase();
}

}  // namespace polder
