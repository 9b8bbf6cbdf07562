// The root's account of the program's lines. A round counts as printed only once its lines have
// been written, and until then the logs keep it and no save beyond it counts. So a reader that is
// slow holds the job back, and an output that fails loses nothing.
#pragma once

#include <deque>

#include "protocol/context.hpp"

namespace polder {

class Printer {
 public:
  explicit Printer(Context& context) : context_(context) {}

  // The last round that is printed, or on its way.
  Round handed_over() const { return std::max(handed_over_, context_.decisions.printed); }

  void print_next_round(const std::vector<Printout>& lines);
  void note_printed();  // the oldest round that was on its way

  Round last_line_handed_over() const { return on_their_way_.back().round; }  // unless it is idle

  bool is_idle() const { return on_their_way_.empty(); }
  bool is_backed_up() const;

 private:
  struct Pending {
    Round round{};
    std::uint64_t place = 0;
    std::uint64_t bytes = 0;
  };

  void advance_mark();

  Context& context_;
  Round handed_over_{};
  std::uint64_t handed_bytes_ = 0;
  std::deque<Pending> on_their_way_;
  std::uint64_t pending_bytes_ = 0;
};

}  // namespace polder
