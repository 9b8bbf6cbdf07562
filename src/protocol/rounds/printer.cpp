#include "protocol/rounds/printer.hpp"

#include "model/tally.hpp"

namespace polder {
namespace {

// Enough to keep a connection to a launcher busy. It is also what a lost root may print twice.
constexpr std::uint64_t kMaxPendingBytes = std::uint64_t{1} << 20;

}  // namespace

void Printer::print_next_round(const std::vector<Printout>& lines) {
  handed_over_ = handed_over() + 1;
  if (!lines.empty()) {
    on_their_way_.push_back({handed_over_, size_of(lines)});
    pending_bytes_ += on_their_way_.back().bytes;
    context_.emit(effect::Print{lines, handed_over_});
  }
  advance_mark();
}

void Printer::note_printed() {
  pending_bytes_ -= on_their_way_.front().bytes;
  on_their_way_.pop_front();
  advance_mark();
}

bool Printer::is_backed_up() const { return pending_bytes_ > kMaxPendingBytes; }

void Printer::advance_mark() {
  const Round written = is_idle() ? handed_over_ : Round{index(on_their_way_.front().round) - 1};
  context_.decisions.printed = std::max(context_.decisions.printed, written);
}

}  // namespace polder
