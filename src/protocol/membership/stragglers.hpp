// Follows whom a pod waits for, until that has lasted long enough to be worth a swap.
#pragma once

#include "protocol/context.hpp"
#include "protocol/membership/holdup.hpp"

namespace polder {

// Lives for one view, on the leader.
class Stragglers {
 public:
  Stragglers(const Context& context, const PodView& view) : context_(context), view_(view) {}

  void note(MachineId from, const MachineFigures& figures);

  // Call it on every turn, with the time that a save and a restart take.
  void think(Duration move);

  // Just now, and whether or not it is slow.
  const std::optional<Straggler>& awaited() const { return awaited_; }

  // The one that is likeliest to be swapped.
  const std::optional<Straggler>& suspect() const { return suspect_; }

  // Whether that one has been waited for long enough.
  bool is_due() const { return is_due_; }

  // For the next view, if it goes now.
  Swap swap() const;

 private:
  bool would_a_swap_help() const;
  void weigh(Duration passed);
  Duration patience() const;

  const Context& context_;
  const PodView& view_;
  std::vector<Member> machines_ = machines_of(view_);
  std::vector<MachineFigures> figures_{machines_.size()};
  Time began_ = context_.now_with_pauses();
  Time looked_ = began_;
  Duration move_{};
  std::optional<Straggler> awaited_;
  std::optional<Straggler> suspect_;
  Duration score_{};  // the time in which it was waited for, less that in which it was not
  bool is_due_ = false;
};

}  // namespace polder
