#include "protocol/rounds/printer.hpp"

#include "model/tally.hpp"

namespace polder {
namespace {

// Enough to keep a connection to a launcher busy. It is also what a lost root may print twice.
constexpr std::uint64_t kMaxPendingBytes = std::uint64_t{1} << 20;

}  // namespace

void Printer::print_next_round(const std::vector<Printout>& lines) {
  handed_over_ = handed_over() + 1;
  handed_bytes_ = std::max(handed_bytes_, context_.decisions.printed_bytes);
  if (!lines.empty()) {
    on_their_way_.push_back({handed_over_, handed_bytes_, size_of(lines)});
    context_.emit(
        effect::Print{lines, handed_over_, handed_bytes_, context_.plan->job, context_.plan->run});
    pending_bytes_ += size_of(lines);
    handed_bytes_ += size_of(lines);
  }
  advance_mark();
}

void Printer::note_printed() {
  Round& last_line = context_.decisions.last_line;
  last_line = std::max(last_line, on_their_way_.front().round);
  pending_bytes_ -= on_their_way_.front().bytes;
  on_their_way_.pop_front();
  advance_mark();
}

bool Printer::is_backed_up() const { return pending_bytes_ > kMaxPendingBytes; }

void Printer::advance_mark() {
  const Round written = is_idle() ? handed_over_ : Round{index(on_their_way_.front().round) - 1};
  JobDecisions& decisions = context_.decisions;
  if (written <= decisions.printed) return;
  decisions.printed = written;
  decisions.printed_bytes = is_idle() ? handed_bytes_ : on_their_way_.front().place;
}

}  // namespace polder
