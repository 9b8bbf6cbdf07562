// A job goes at the pace of its slowest machine. This finds the member of a pod that is worth
// swapping for a spare, by the probe times that machines report (see input::Probed), and by their
// lag.
#pragma once

#include "protocol/membership/lag_meter.hpp"

namespace polder {

// Whether the first probe time is longer by more than probe times vary. False if either is not
// known.
bool is_much_slower(ProbeTime probe_time, ProbeTime than);

// Lives for one view, on the leader.
class Stragglers {
 public:
  Stragglers(const Context& context, const PodView& view) : context_(context), view_(view) {}

  void note(MachineId from, const Report& report) { lag_meter_.note(from, report); }

  // The slowest member, if it is much slower than most of the others. Call it on every turn.
  std::optional<Member> look();

  // Whether that one has been slow for long enough to pay for a move that takes this long.
  bool is_due(Duration move) const;

  bool is_for_its_processor() const { return is_for_its_processor_; }
  bool is_for_its_office() const { return slowest_ && slowest_->is_for_its_office; }

  // For the next view, if the straggler goes now.
  Swap swap(Duration move) const;

 private:
  std::optional<Laggard> slowest_processor() const;
  Duration patience(Duration move) const;

  const Context& context_;
  const PodView& view_;
  std::vector<Member> machines_ = machines_of(view_);
  Time began_ = context_.now_with_pauses();
  LagMeter lag_meter_{context_, machines_};
  std::optional<Laggard> slowest_;
  Time slow_since_;
  bool is_for_its_processor_ = false;
};

}  // namespace polder
