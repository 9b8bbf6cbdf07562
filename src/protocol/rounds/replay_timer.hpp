// Times one seat's way back after a rollback, and notes the parts in the job's history.
#pragma once

#include "protocol/rounds/seat_workers.hpp"

namespace polder {

class ReplayTimer {
 public:
  // As the view begins.
  ReplayTimer(Context& context, Seat seat) : context_(context), seat_(seat), began_(context.now) {}

  // Call it on every turn once the view has orders. It goes by rounds of the job, which tell
  // how far a replay has come only in a program with a stencil.
  void observe(const SeatWorkers& workers, const Orders& orders);

 private:
  Context& context_;
  Seat seat_;
  Time began_;
  std::optional<Time> fetched_;   // the save is here, and the workers start
  std::optional<Time> restored_;  // they have sent their first round
  bool is_over_ = false;
};

}  // namespace polder
