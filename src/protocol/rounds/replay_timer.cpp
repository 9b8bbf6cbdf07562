#include "protocol/rounds/replay_timer.hpp"

#include <fmt/core.h>

namespace polder {

void ReplayTimer::observe(const SeatWorkers& workers, const Orders& orders) {
  if (is_over_ || !context_.decisions.has_stencil || !workers.is_started()) return;
  const Round saved = orders.standing.start.value().position[kJobLevel].sent;
  const Round horizon = orders.limits.front().horizon;
  const Round sent = workers.spread().slowest[kJobLevel].sent;
  const Time now = context_.now;
  if (!fetched_) {
    fetched_ = now;
    is_over_ = sent > saved || horizon <= saved;  // they have kept their state, or lost no round
    return;
  }
  if (sent == saved) return;
  if (!restored_) restored_ = now;
  if (sent < horizon) return;
  is_over_ = true;
  context_.emit(effect::Note{
      "replayed",
      fmt::format("seat {} has caught up after {:.1f} s", index(seat_), seconds(now - began_)),
      context_.seating.pod_of(seat_),
      {{"seat", index(seat_)},
       {"rounds", index(horizon) - index(saved)},
       {"fetch_us", (*fetched_ - began_) / 1us},
       {"restart_us", (*restored_ - *fetched_) / 1us},
       {"replay_us", (now - *restored_) / 1us}}});
}

}  // namespace polder
