// A job goes at the pace of its slowest machine. This finds the member of a pod that is worth
// swapping for a spare, by the probe times that machines report (see input::Probed).
#pragma once

#include "protocol/context.hpp"

namespace polder {

// Whether the first probe time is longer by more than probe times vary. False if either is not
// known.
bool is_much_slower(ProbeTime probe_time, ProbeTime than);

// Lives for one view, on the leader.
class Stragglers {
 public:
  Stragglers(const Context& context, const PodView& view) : context_(context), view_(view) {}

  // The slowest member, if it is much slower than most of the others. Call it on every turn.
  std::optional<Member> look();

  // Whether that one has been slow for long enough to pay for a move that takes this long.
  bool is_due(Duration move) const;

  // For the next view, if the straggler goes now.
  Swap swap(Duration move) const;

 private:
  Duration patience(Duration move) const;

  const Context& context_;
  const PodView& view_;
  std::vector<Member> machines_ = machines_of(view_);
  Time began_ = context_.now;
  std::optional<Member> slowest_;
  Time slow_since_;
  double times_as_slow_ = 1;
};

}  // namespace polder
