#include "protocol/messages/control_messages.hpp"

#include <algorithm>

namespace polder {

void JobDecisions::merge(const JobDecisions& other) {
  next_line = std::max(next_line, other.next_line);
  committed = std::max(committed, other.committed);
  job_save = std::max(job_save, other.job_save);
  if (std::tie(other.recalls, other.storing) > std::tie(recalls, storing)) {
    recalls = other.recalls;
    storing = other.storing;
  }
  storing = std::max(storing, job_save);  // a root with stale news may have recalled it
  has_stencil = has_stencil || other.has_stencil;
  secured = std::max(secured, other.secured);
  printed = std::max(printed, other.printed);
  printed_bytes = std::max(printed_bytes, other.printed_bytes);
  redone = std::max(redone, other.redone);
  stopping = stopping || other.stopping;
  finishing.merge(other.finishing);
  saved = std::max(saved, other.saved);
  recorded = std::max(recorded, other.recorded);
  if (other.voters > voters) voters = other.voters;
  heirs.insert(other.heirs.begin(), other.heirs.end());
  std::erase_if(heirs, [&](const auto& heir) { return !voters.includes(heir.first); });
  for (const auto& [pod, view] : other.followed) followed[pod] = std::max(followed[pod], view);
  observes = observes || other.observes;
  lacks_notes = lacks_notes || other.lacks_notes;
  needs_causes = needs_causes || other.needs_causes;
  shown_causes = std::max(shown_causes, other.shown_causes);
  last_line = std::max(last_line, other.last_line);
  if (other.has_kept_lines && (!has_kept_lines || other.first_kept_byte < first_kept_byte))
    first_kept_byte = other.first_kept_byte;
  has_kept_lines = has_kept_lines || other.has_kept_lines;
  shared = std::max(shared, other.shared);
  seat_memory_bytes = std::max(seat_memory_bytes, other.seat_memory_bytes);
  longest_step = std::max(longest_step, other.longest_step);
  seat_save_bytes = std::max(seat_save_bytes, other.seat_save_bytes);
  longest_start = std::max(longest_start, other.longest_start);
  is_origin_placed = is_origin_placed || other.is_origin_placed;
  undrained = std::max(undrained, other.undrained);
}

void Spread::include(const Spread& other) {
  if (other.slowest.ordinal() < slowest.ordinal()) slowest = other.slowest;
  if (other.fastest.ordinal() > fastest.ordinal()) fastest = other.fastest;
}

void Burden::include(const Burden& other) {
  stall = std::max(stall, other.stall);
  save_bytes = std::max(save_bytes, other.save_bytes);
  log_bytes = std::max(log_bytes, other.log_bytes);
}

void Condition::include(const Condition& other) {
  stored = std::min(stored, other.stored);
  recorded = std::min(recorded, other.recorded);
  voters = std::min(voters, other.voters);
  owes_third = owes_third || other.owes_third;
  files_whole = files_whole && other.files_whole;
  // Machines that go by different views may each leave a file to the other.
  if (placement && other.placement && placement != other.placement) stored = Superstep{};
  if (!placement) placement = other.placement;
  done = done && other.done;
  pressed = std::max(pressed, other.pressed);
  full = full || other.full;
  store = std::max(store, other.store);
  unfound = std::max(unfound, other.unfound);
}

bool Summary::Standing::has_room(const JobDecisions& decisions) const {
  const Superstep line = decisions.storing;
  if (line <= decisions.job_save || missed.contains(line) || line == shelved) return true;
  // Until the line counts it waits for other pods, and this one's saves must not.
  if (line > decisions.committed) return true;
  // The root knows that a later line counts before the pod's summary shows it.
  return base.point == SavePoint{kJobLevel, line} && decisions.committed == line &&
         !condition.owes_third && !saves_alone && decisions.next_line.superstep <= line;
}

const Stock* Orders::Standing::find(SavePoint point) const {
  const auto found =
      std::ranges::find(stock, point, [](const Stock& one) { return one.save.point; });
  return found == stock.end() ? nullptr : &*found;
}

}  // namespace polder
